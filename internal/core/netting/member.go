package netting

import "korvane.example/korvane/protocol"

// An exclusion says in which wave a member was left out, counting from 1, and its first account that was short then.
type exclusion struct {
	wave    int
	account shortAccount
}

// byMember applies ByMember, and gives the very result that the search would. It follows the
// chains of the members that it leaves out, so it reads no obligation that settles.
func (f *fitting) byMember(short []shortAccount) ([]Shortfall, Sum) {
	excluded, lacks := make([]exclusion, f.members()), make([]int64, f.count)
	debtors := f.debtorsByMember()
	p := newPeeler(f)
	p.draining = true
	for wave := 1; len(short) > 0; wave++ {
		// A whole wave is judged on the same levels, before any of it is left out.
		for _, a := range short {
			level := f.standings[a.number].level
			if !level.Negative() {
				continue
			}
			f.wanting.add(a.number)
			lacks[a.number] = -level.Capped()
			e := &excluded[a.name.Member()]
			if e.wave == 0 {
				*e = exclusion{wave: wave, account: a}
				for _, asset := range debtors[a.name.Member()] {
					name := protocol.AccountOf(a.name.Member(), asset)
					p.schedule(turn{shortAccount: shortAccount{name: name, number: f.numberOf(name)}})
				}
			}
			if a.name < e.account.name {
				e.account = a
			}
		}
		f.steps += int64(len(short))
		p.becameShort = nil
		p.run()
		short = p.becameShort
	}

	// The party that went first is blamed, and the seller if they went together.
	// Its account is the one that this obligation draws on, if that was short.
	return f.blame(func(o *Obligation, _ uint32) protocol.Leg {
		buyer, seller := &excluded[o.Buyer], &excluded[o.Seller]
		drawn, blamed := protocol.AccountOf(o.Seller, o.Security), seller.account
		if seller.wave == 0 || buyer.wave != 0 && buyer.wave < seller.wave {
			drawn = protocol.AccountOf(o.Buyer, protocol.Cash)
			blamed = buyer.account
		}
		if amount := lacks[f.numberOf(drawn)]; amount > 0 {
			return protocol.Leg{Account: drawn, Amount: amount}
		}
		return protocol.Leg{Account: blamed.name, Amount: lacks[blamed.number]}
	})
}

// debtorsByMember lists, for each member, the assets in which it has a debit.
func (f *fitting) debtorsByMember() [][]protocol.Asset {
	debtors := make([][]protocol.Asset, f.members())
	for id := range f.assets {
		for i := range f.assets[id].accounts {
			if a := &f.assets[id].accounts[i]; a.newest != 0 {
				debtors[a.member] = append(debtors[a.member], protocol.Asset(id))
			}
		}
	}
	f.steps += int64(f.count)
	return debtors
}
