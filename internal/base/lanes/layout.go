package lanes

// The kernels know how these types lie in memory. Every count that a kernel takes must be at
// least 1, and counts elements, picks, terms or eights of messages.

type (
	vector [8]uint64
	// An element is a number modulo 2^255-19 in each lane, as five limbs of radix 2^51.
	// They are within gen's loose bound in points and buckets, and within its tight bound elsewhere.
	element [5]vector

	points  struct{ x, y, z, t element } // Eight points in extended coordinates.
	addends [3]element                   // Eight affine points, as y-x, y+x and 2dxy.
	addend  [16]uint64                   // One of those, and a word of padding.
	buckets [8][20]uint64                // One digit's point in each of eight windows.
	message struct{ r, key, digest [32]byte }
	padded  [512]byte // A message for SHA-256, and its padding.
)

// picks has an addend for each lane, which is subtracted where the sign is negative.
// The kernel reads one beyond its count, to prefetch.
type picks struct {
	addends [8]*addend
	signs   [8]int64
}

// A term is a point times the sum of chunks[i]·2^(16i). Each chunk has a lane.
// The kernels that fill buckets read one term and one choice beyond their count, to prefetch.
type term struct {
	point  *uint64
	chunks weight
}

// A window takes from a chunk the digit ((chunk+bias)>>shift)&mask - half.
type window struct{ bias, shift, mask, half uint64 }

// A choice says which eight buckets a term goes to: their offsets, and then its signed digits.
type choice [2]vector
