package consensus

// ReleaseProbe returns a call that every member of the group answers from release 68e3ceba on, and the text with which earlier releases refuse it.
func ReleaseProbe() (request []byte, refusal string) {
	return encodeRequest(kindPrint, 1), errMalformed.Error()
}
