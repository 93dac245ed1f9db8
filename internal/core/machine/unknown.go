package machine

import "korvane.example/korvane/protocol"

// unknown carries an error out of a state machine that cannot go on.
type unknown struct{ error }

// RequireKnown panics unless this program knows the rules of a configuration version. A state machine calls it
// before that version has any effect, since whatever it then said or stored would be by the wrong rules.
func RequireKnown(net *protocol.Network) {
	if err := net.Known(); err != nil {
		panic(unknown{error: err})
	}
}

// CatchUnknown, when it is deferred, turns the panic of [RequireKnown] into an error that wraps
// [protocol.ErrUnknownVersion]. The state machine is of no further use.
func CatchUnknown(err *error) {
	switch cause := recover().(type) {
	case nil:
	case unknown:
		*err = cause.error
	default:
		panic(cause)
	}
}
