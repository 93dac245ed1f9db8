// Package hostile tests real nodes against members and outsiders who mean harm: bad
// input in every protocol, prying and theft, floods, and calls that never end. It also has the fuzz
// targets for the public endpoints and the peers' topics.
package hostile
