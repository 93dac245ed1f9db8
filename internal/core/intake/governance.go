package intake

import "korvane.example/korvane/internal/core/governance"

// Governance returns the shard's own copy of that state machine, which the caller must not change.
func (s *Shard) Governance() *governance.StateMachine { return s.governance }
