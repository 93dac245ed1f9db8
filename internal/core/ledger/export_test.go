package ledger

import "korvane.example/korvane/protocol"

// SetMaxAccounts lets a test reach the limit without millions of accounts.
func (l *Ledger) SetMaxAccounts(accounts int) { l.maxAccounts = accounts }

// SetIssuerQuota lowers the weight that the issuer may spend at once.
func (l *Ledger) SetIssuerQuota(weight uint64) { l.issuerQuota = weight }

// Lock carries out that step without a council.
func (l *Ledger) Lock(step protocol.Lock) {
	l.lock(&step.Proposal, surveyOf(l.net, l.group, step.Part))
}
