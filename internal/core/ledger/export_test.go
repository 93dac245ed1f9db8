package ledger

// SetMaxAccounts lets a test reach the limit without millions of accounts.
func (l *Ledger) SetMaxAccounts(accounts int) { l.maxAccounts = accounts }
