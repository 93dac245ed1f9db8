package ledger

// SetMaxAccounts lets a test reach the limit without millions of accounts.
func (l *Ledger) SetMaxAccounts(accounts int) { l.maxAccounts = accounts }

// SetIssuerQuota lowers the weight that the issuer may spend at once.
func (l *Ledger) SetIssuerQuota(weight uint64) { l.issuerQuota = weight }
