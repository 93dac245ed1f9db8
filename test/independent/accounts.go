package main

// This file has client accounts, by spec/accounts.md. An account is a member, so every rule for members judges it too.

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "korvane.example/korvane/api/korvane/v1"
)

const mostAccounts = 16

func ownedBy(account, owner string) change {
	return change{kind: setOwner, name: string(enc{}.text(account).text(owner))}
}

func (ed *configVersion) accountsOf(owner string) []string {
	return slices.DeleteFunc(slices.Clone(ed.members), func(m string) bool { return ed.owners[m] != owner })
}

// setOwner carries out that change, if it can be. The old version is the one before its motion.
func (ed *configVersion) setOwner(old *configVersion, c change) (possible bool) {
	d := dec{rest: []byte(c.name)}
	account, owner := d.text(), d.text()
	keyed := ed.owners[account] == "" || !slices.Equal(ed.keys[account], old.keys[account])
	fit := owner == "" || slices.Contains(ed.members, owner) && ed.owners[owner] == "" && !ed.barred[owner] && len(ed.accountsOf(owner)) < mostAccounts
	possible = d.whole() && slices.Contains(ed.members, account) && owner != account && owner != ed.owners[account] && len(ed.accountsOf(account)) == 0 && keyed && fit
	ed.owners[account] = owner
	ed.barred[account] = ed.suspendedByName[account]
	return possible
}

// setSuspended covers a member's accounts.
func (ed *configVersion) setSuspended(member string, suspended bool) {
	ed.suspendedByName[member] = suspended
	for _, m := range append(ed.accountsOf(member), member) {
		ed.barred[m] = ed.suspendedByName[m] || ed.suspendedByName[ed.owners[m]]
	}
}

// keepAccount admits an account of one ward's, suspends that ward, and moves the account to the other. As the newest member, the account also dabbles.
func (r *run) keepAccount(dice *rand.Rand) {
	ed, firms := r.known().latest(), some(dice, wards, 2)
	if r.latestVersion() < 4 || len(ed.accountsOf(firms[0])) == mostAccounts || len(ed.accountsOf(firms[1])) == mostAccounts {
		return
	}
	const wealth = 1 << 40
	account, bond := joiner(len(ed.members)), securities[0]
	r.enact(r.ctx, dice, change{kind: admit, name: account, key: r.newKey(account)}, ownedBy(account, firms[0]), change{kind: setCarry, number: 1000})
	r.place(r.ctx, reserve, r.transaction(pb.Order_KIND_MINT, "", account, cash, 2*wealth))
	holdable := func(buyer, seller string) *pb.Obligation {
		return r.timed(r.obligation(buyer, seller, bond, 1, 1), func(o *pb.Obligation) { o.MayHold = true })
	}
	// Only the account could pay for the firm's purchase.
	held, inHouse, cancelled := holdable(account, rich[1]), holdable(account, firms[0]), r.forLater(r.obligation(account, rich[1], bond, 1, 1))
	saved := []*pb.Obligation{
		r.obligation(firms[0], rich[1], bond, 1, wealth), r.obligation(account, rich[1], bond, 1, 1), r.forLater(r.obligation(account, rich[1], bond, 1, 1)),
		held, r.modification(held, buyer, 0, true), inHouse, r.modification(inHouse, seller, 0, true), cancelled,
	}
	r.submit(account, saved...)
	race(func() { r.submit(account, r.cancellation(cancelled)) }, func() {
		r.enact(r.ctx, dice, change{kind: suspend, name: firms[0]}, change{kind: setCarry, number: ed.carry})
	})
	refused, transfer := r.obligation(account, rich[1], bond, 1, 1), r.transaction(pb.Order_KIND_TRANSFER, account, firms[0], cash, 1)
	r.submit(account, append(saved, refused)...)
	r.request(r.reservation(dice, account, cash, 1))
	r.enact(r.ctx, dice, change{kind: replaceKey, name: account, key: r.newKey(r.newID("key"))}, ownedBy(account, firms[1]))
	r.submit(account, refused)
	r.submit(account, r.signObligation(proto.CloneOf(refused)))
	since := r.known().latest().since
	r.until(r.ctx, pick(dice, groups[reserve]), func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= since })
	r.place(r.ctx, reserve, transfer)
	r.enact(r.ctx, dice, change{kind: reinstate, name: firms[0]})
}

// suspendOwners suspends each ward in turn, and has every account buy before and meanwhile. So the record shows whom the network takes for an account's owner.
func (r *run) suspendOwners(dice *rand.Rand) {
	ed := r.known().latest()
	buy := func() {
		for _, account := range slices.Concat(ed.accountsOf(wards[0]), ed.accountsOf(wards[1])) {
			r.submit(account, r.obligation(account, rich[1], securities[0], 1, 1))
		}
	}
	for _, ward := range wards {
		buy()
		r.enact(r.ctx, dice, change{kind: suspend, name: ward})
		buy()
		r.enact(r.ctx, dice, change{kind: reinstate, name: ward})
	}
}

// accountEndings counts the ways in which accounts' trades ended, so that a report shows what was mixed.
func (j *judge) accountEndings() {
	for _, t := range j.obligations() {
		if owners := j.net.configVersionOf(t.first).owners; owners[t.saved.Buyer]+owners[t.saved.Seller] != "" {
			j.saw(ownConfigVersion, "a client account's trade ended as "+cmp.Or(t.final.Refusal.GetReason(), "settled"), true)
		}
	}
}
