package protocol

// A Member is a firm's position in the genesis list of members.
type Member uint32

// An Asset is Cash, or one more than a security's position in the genesis list.
type Asset uint32

// Cash is the one asset of ReserveLedger. Every other asset lives on TitleNet.
const Cash Asset = 0

// An Account is one member's holding of one asset. Accounts sort by asset and
// then by member, so a sorted list has cash first and each asset in one run.
type Account uint64

// AccountOf names the member's holding of the asset.
func AccountOf(m Member, a Asset) Account { return Account(a)<<32 | Account(m) }

// Member returns the holder.
func (a Account) Member() Member { return Member(a) }

// Asset returns what is held.
func (a Account) Asset() Asset { return Asset(a >> 32) }

// A Leg is a movement on one account: negative for a debit, positive for a credit.
type Leg struct {
	Account Account
	Amount  int64
}
