package intake

import "korvane.example/korvane/internal/core/machine"

// Records lets a test read the shard's history as another process would.
func (s *Shard) Records() machine.Records { return s.records }
