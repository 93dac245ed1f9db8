package machine

// A Choosing state machine makes choices that are far cheaper to check than to make again. They go into its audit log.
type Choosing interface {
	// Choice returns what the last block chose, identically on every replica, or nothing. Ask once the block is finished.
	Choice() []byte
}

// ChoiceOf returns what any state machine's last block chose.
func ChoiceOf(stateMachine any) []byte {
	if choosing, ok := stateMachine.(Choosing); ok {
		return choosing.Choice()
	}
	return nil
}
