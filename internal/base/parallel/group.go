package parallel

// Group is a stable counting sort of the numbers below n, by a key below limit. It calls place once for each number, several at
// a time, with where that belongs. It returns where each key's numbers begin, and then n.
func Group(n, limit int, key func(i int) int, place func(i, at int)) (starts []int) {
	const leastLength, mostParts = 1 << 15, 16
	length := max(leastLength, limit, n/mostParts+1)
	// Each part first counts its own by key, and is then told where its next of each goes.
	next := make([][]int32, (n+length-1)/length)
	Stretches(n, length, func(start, end int) {
		counts := make([]int32, limit)
		for i := start; i < end; i++ {
			counts[key(i)]++
		}
		next[start/length] = counts
	})
	starts = make([]int, limit+1)
	for k := range limit {
		end := starts[k]
		for _, part := range next {
			count := int(part[k])
			part[k] = int32(end)
			end += count
		}
		starts[k+1] = end
	}
	Stretches(n, length, func(start, end int) {
		part := next[start/length]
		for i := start; i < end; i++ {
			k := key(i)
			place(i, int(part[k]))
			part[k]++
		}
	})
	return starts
}
