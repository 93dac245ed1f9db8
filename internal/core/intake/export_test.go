package intake

import "korvane.example/korvane/internal/core/machine"

// Records lets a test read the shard's history as another process would.
func (s *Shard) Records() machine.Records { return s.records }

// FingerprintSize is how many of the last bytes of an identity's hash are in its short key.
const FingerprintSize = fingerprintSize
