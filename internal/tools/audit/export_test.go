package audit

// DraftEveryBook is for the history of a council that did.
func (a *Audit) DraftEveryBook() { a.draftsEveryBook = true }
