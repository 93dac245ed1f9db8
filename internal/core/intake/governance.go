package intake

import "korvane.example/korvane/internal/core/governance"

// Governance returns the shard's own copy of the motions and mandates, which the caller must not modify.
func (s *Shard) Governance() *governance.StateMachine { return s.governance }
