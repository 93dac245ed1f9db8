package protocol

// A RowKind says what a submitted row asks for. The encodings spell it with flags, which [RowKindOf] turns into a kind.
// Code that differs by kind switches on it and names every kind, so test/layout lists each place that a new kind must reach.
type RowKind uint8

// The kinds of row. Both parties sign the first two, unless a venue signs a trade for them. One sender signs each of the others.
const (
	// TradeRow is a whole trade.
	TradeRow RowKind = iota
	// CancellationRow cancels a trade, which may not have arrived. See [Obligation.Cancellation].
	CancellationRow
	// SideRow is one party's half of a trade. It needs no trade id. The service matches it with the other party's side.
	SideRow
	// WithdrawalRow ends a side for good, unless it has been matched. See [SideID.Withdrawal].
	WithdrawalRow
	// CancellationRequestRow is one party's half of a cancellation. See [Identity.CancellationRequest].
	CancellationRequestRow
	// ModificationRow holds a saved trade, releases it, or marks it urgent. See [Identity.Modification].
	ModificationRow
	// ProvisoRow vetoes or holds a signed trade that is not yet saved. See [Obligation.WithProviso].
	ProvisoRow
)

// RowKindOf returns the kind of a row with these flags. If they contradict each other, the row still
// has a kind and so a digest, and [Network.CheckOneSided] refuses it.
func RowKindOf(cancel bool, side *Side) RowKind {
	switch oneSided := *side != (Side{}); {
	case !oneSided && !cancel:
		return TradeRow
	case !oneSided:
		return CancellationRow
	case cancel:
		return CancellationRequestRow
	case side.Proviso != 0:
		return ProvisoRow
	case side.Modify:
		return ModificationRow
	case side.Withdraw:
		return WithdrawalRow
	}
	return SideRow
}

// RowKind returns what the row asks for.
func (o *Obligation) RowKind() RowKind { return RowKindOf(o.Cancel, &o.Side) }

// OneSided reports whether one sender signs such a row alone.
func (k RowKind) OneSided() bool {
	switch k {
	case SideRow, WithdrawalRow, CancellationRequestRow, ModificationRow, ProvisoRow:
		return true
	case TradeRow, CancellationRow:
	}
	return false
}

// Cancels reports whether such a row asks for a trade's cancellation, as [Obligation.Cancel] does.
func (k RowKind) Cancels() bool {
	switch k {
	case CancellationRow, CancellationRequestRow:
		return true
	case TradeRow, SideRow, WithdrawalRow, ModificationRow, ProvisoRow:
	}
	return false
}

// HasTerms reports whether such a row carries a trade's terms. The others only name a trade or a side.
func (k RowKind) HasTerms() bool {
	switch k {
	case TradeRow, CancellationRow, SideRow, ProvisoRow:
		return true
	case WithdrawalRow, CancellationRequestRow, ModificationRow:
	}
	return false
}
