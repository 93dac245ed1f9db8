package main

// This file is what the clerks do. Each follows docs/members/GUIDE.md, takes the short cuts that people take, and has bad luck.

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// errands has each clerk's work, the number of ways in which it can go, and the mean pause between two, in cycles.
var errands = []struct {
	member string
	do     func(c *clerk, round int)
	twists int
	pause  float64
}{
	{payer, (*clerk).pay, 5, 0.5},
	{trader, (*clerk).agree, 3, 1},
	{canceller, (*clerk).undoTrade, 3, 1},
	{matcher, (*clerk).sendSide, 3, 1},
	{funder, (*clerk).fundInAHalt, 2, 10},
	{granter, (*clerk).grantAndRevoke, 1, 3},
	{wards[0], (*clerk).probeWithFormerKey, 1, 15},
	{rich[0], (*clerk).askStatus, 1, 4},
	{bank, (*clerk).fileStatement, 1, 8},
	{teller, (*clerk).payThroughGateways, 2, 6},
	{dealer, (*clerk).tradeThroughGateways, len(dealings), 2},
}

var anotherLine = regexp.MustCompile(`(?m)^ +korvane transfer .* --id (\w+)$`)

// pay transfers a new, zero-padded amount with no id of its own, and gives the same line until it has an answer. It then gives
// that line once more, and follows the advice on making another. It pays that afresh if it is told that nothing was saved.
func (c *clerk) pay(round int) {
	// Every digit is an octal one, so a wrong base is no error.
	amount, _ := strconv.ParseUint(fmt.Sprintf("%o%s", round+1, pick(c.dice, []string{"0000010", "0250000", "1234567"})), 10, 64)
	p := payment{From: c.name, To: bank, Asset: cash, Amount: amount}
	line := fmt.Sprintf("transfer --member %s --to %s --asset %s --amount %014d", p.From, p.To, p.Asset, p.Amount)
	t := c.command(mishap(round%5), "", "%s", line)
	c.observe(exitCodes, "a new payment is not called a repeat", t.Code != 9, t)
	if t.unsure() {
		t = c.repeat("", "%s", line)
	}
	if !c.observe(commandsObey, "a payment that can be met is made", t.Code == 0 || t.Code == 9, t) {
		return
	}
	c.noteJSON(notePayment, p)

	t = c.repeat("", "%s", line)
	id := anotherLine.FindStringSubmatch(t.Err)
	if !c.observe(exitCodes, "an equal payment without an id is not made, and gets the line that makes another", t.Code == 9 && id != nil, t) {
		return
	}
	for m := mishap(round % 5); c.ctx.Err() == nil; m = noMishap {
		t = c.command(m, "", "%s --id %s", line, id[1])
		if t.unsure() {
			t = c.repeat("", "%s --id %s", line, id[1])
		}
		if t.Code == 0 {
			c.noteJSON(notePayment, p)
			return
		}
		id[1] = c.newID("P")
		if m == noMishap && !c.observe(commandsObey, "a payment that can be met is made, or gets no answer", t.Code == 4 || t.unsure(), t) {
			return
		}
	}
}

// purchase makes up a trade in which a member buys from the bank.
func (r *run) purchase(member string, quantity, price uint64) deal {
	return deal{ID: r.newID("D"), Buyer: member, Seller: bank, ISIN: securities[0], Date: dateOf(clock()), Quantity: quantity, Cash: price}
}

func (d deal) names() string {
	return fmt.Sprintf("--buyer %s --seller %s --trade-id %s --trade-date %d", d.Buyer, d.Seller, d.ID, d.Date)
}

func (d deal) terms() string {
	terms := fmt.Sprintf("--isin %s --quantity %06d --cash %010d", d.ISIN, d.Quantity, d.Cash)
	if d.Due != 0 {
		terms += fmt.Sprint(" --settlement-date ", d.Due)
	}
	return terms
}

// file is the trade as a venue would write it, with no column for the venue.
func (d deal) file() string {
	head, row := "trade_date,trade_id,buyer,seller,isin,quantity,cash", fmt.Sprintf("%d,%s,%s,%s,%s,%06d,%010d", d.Date, d.ID, d.Buyer, d.Seller, d.ISIN, d.Quantity, d.Cash)
	if d.Due != 0 {
		head, row = head+",settlement_date", fmt.Sprint(row, ",", d.Due)
	}
	return head + "\n" + row + "\n"
}

func (c *clerk) asVenue() string {
	return fmt.Sprintf("--member %s --key %s", oldVenue, c.cluster.VenueKeyPath(oldVenue))
}

// signed has the clerk sign something and the bank countersign it. It reports false if either command objects.
func (c *clerk) signed(in, flags string) (string, bool) {
	half := c.command(noMishap, in, "sign --member %s %s", c.name, flags)
	if half.Code != 0 {
		return "", false
	}
	cancel := ""
	if strings.Contains(flags, "--cancel") {
		cancel = "--cancel"
	}
	whole := c.command(noMishap, half.Out, "countersign --member %s %s", bank, cancel)
	return whole.Out, whole.Code == 0
}

func (c *clerk) mustSign(in, flags string) string {
	file, ok := c.signed(in, flags)
	c.observe(commandsObey, "a good trade or cancellation is signed", ok, flags, in)
	return file
}

// agree has a trade signed and submitted, perhaps by a venue too, and asks how it ended.
func (c *clerk) agree(round int) {
	d := c.purchase(c.name, pick(c.dice, []uint64{10, 100, 1200}), pick(c.dice, []uint64{100, 77_000}))
	file := c.mustSign(d.file(), "")
	switch round % 3 {
	case 0:
		file = c.mustSign("", d.names()+" "+d.terms())
	case 1:
		c.repeat(file, "submit %s", c.asVenue())
	default:
		if t := c.command(answersLost, file, "submit --member %s", c.name); t.Code == 4 {
			c.believe(exitCodes, "after exit code 4 nothing is saved", d, neverSaved)
			return
		}
	}
	c.must(file, "submit --member %s", c.name)
	c.believe(commandsObey, "a trade settles once, on the terms that were typed, however often and by whomever it is submitted", d, settles)

	var told struct {
		State string
		Cycle uint64
	}
	// A read may lag.
	for told.State != settles && told.State != "rejected" && sleep(c.ctx, cycle/5) {
		t := c.command(noMishap, file, "obligation --member %s --wait --json", c.name)
		if t.Code == 0 && !c.observe(commandsObey, "--json prints JSON", json.Unmarshal([]byte(t.Out), &told) == nil, t) {
			return
		}
	}
	c.noteJSON(noteBelief, belief{Promise: sdkReads.String(), Rule: "the command reports the true ending and its cycle", Deal: d, Ending: told.State, Cycle: told.Cycle})
}

// undoTrade cancels a trade that waits for its date. It first tries a short cut, to which the commands may object.
func (c *clerk) undoTrade(round int) {
	d := c.purchase(c.name, 5, 500)
	d.Due = daysAfter(d.Date, 3)
	var in, flags, venue string
	switch round % 3 {
	case 0: // The venue is named beside its file.
		d.Venue, venue = oldVenue, " --venue "+oldVenue
		in, flags = d.file(), venue
		c.must(d.file(), "submit %s", c.asVenue())
	case 1: // It is yesterday's trade, and the date is left out.
		d.Date = daysAfter(d.Date, -1)
		flags = fmt.Sprintf("--buyer %s --seller %s --trade-id %s --isin %s --quantity 5 --cash 500 --settlement-date %d", d.Buyer, d.Seller, d.ID, d.ISIN, d.Due)
		c.must(c.mustSign(d.file(), ""), "submit --member %s", c.name)
	default:
		in = d.file()
		c.must(c.mustSign(in, ""), "submit --member %s", c.name)
	}
	if file, ok := c.signed(in, "--cancel "+flags); !ok || c.repeat(file, "cancel --member %s", c.name).Code != 0 {
		c.must(c.mustSign("", "--cancel "+d.names()+" "+d.terms()+venue), "cancel --member %s", c.name)
	}
	c.believe(cancelledIsCertain, "a trade that the command calls cancelled is rejected as cancelled", d, "CANCELLED")
}

// sendSide sends a side, and mostly withdraws it before the bank sends its own. It first names it only in part.
func (c *clerk) sendSide(round int) {
	d := c.purchase(c.name, 7, 7)
	match := "match --member %s --reference R%s %s %s"
	withdraw := fmt.Sprintf("withdraw --member %s --reference R%s --buyer %s --seller %s", c.name, d.ID, d.Buyer, d.Seller)
	if round%3 == 1 {
		d.Date = daysAfter(d.Date, -1)
	}
	c.must("", match, c.name, d.ID, d.names(), d.terms())
	if round%3 == 2 {
		c.believe(pairsOrdinary, "two sides that the command has sent settle once", d, settles)
	} else {
		if c.repeat("", "%s %s", withdraw, []string{"", "--trade-id " + d.ID}[round%3]).Code != 0 {
			c.must("", "%s --trade-id %s --trade-date %d", withdraw, d.ID, d.Date)
		}
		c.believe(withdrawnForGood, "a side that the command calls withdrawn never matches", d, neverSaved)
	}
	c.must("", match, bank, d.ID, d.names(), d.terms())
}

func (d deal) obligation() protocol.Obligation {
	o := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: protocol.Date(d.Date), Buyer: d.Buyer, Seller: d.Seller, TradeID: d.ID},
		Terms:    protocol.Terms{ISIN: d.ISIN, Quantity: d.Quantity, Cash: d.Cash},
	}
	o.SettlementDate, o.Timing.LastDay = protocol.Date(d.Due), protocol.Date(d.LastDay)
	return o
}

// book has both parties sign an obligation, and one of them submit it, all through the SDK.
func (r *run) book(ctx context.Context, handle *client.Handle, o protocol.Obligation) (client.Answer, error) {
	for _, party := range []string{o.Buyer, o.Seller} {
		if err := r.handle(r.sdk, party).SignObligation(&o); err != nil {
			return client.Answer{}, err
		}
	}
	answers, err := handle.Submit(ctx, o)
	if err != nil {
		return client.Answer{}, err
	}
	return answers[0], nil
}

// awaitCut waits until some authority has closed a cycle.
func (r *run) awaitCut(number uint64) {
	for sleep(r.ctx, cycle/10) {
		if info, _ := r.insist(r.ctx, groups[council], 1, 1, &pb.GetInfoRequest{}).(*pb.GetInfoResponse); info.GetClosedCycle() >= number {
			return
		}
	}
}

// fundInAHalt trades while cycles wait, deposits what the SDK tells it to, and counts on settling. The operators
// have two motions for the halt and two for its end, and later add a fifth approval to each that was left over.
func (c *clerk) fundInAHalt(round int) {
	// Each round deals in more than all that the earlier ones have left it.
	if round > 20 {
		return
	}
	amount, handle := uint64(100)<<(2*round), c.handle(c.sdk, c.name)
	haltAgain := c.leaveOver(c.dice, change{kind: halt})
	c.enact(c.ctx, c.dice, change{kind: halt})
	save := func(d deal, mayHold bool) uint64 {
		o := d.obligation()
		o.MayHold = mayHold
		answer, err := c.book(c.ctx, handle, o)
		c.observe(sdkReads, "the SDK has a good trade acknowledged", answer.Saved(), d, answer.Reason, err)
		return answer.Cycle
	}
	var first, second deal
	rule := "a member that deposits what it is told to, in a halt, is short of nothing: "
	if round%2 == 0 {
		rule += "it sells, and buys back after the sale's last try"
		first, second = c.purchase(c.name, amount, 1), c.purchase(c.name, amount, 1)
		first.Buyer, first.Seller = bank, c.name
		first.ISIN, second.ISIN = securities[1], securities[1]
		c.awaitCut(save(first, false) + c.known().latest().carry)
	} else {
		rule += "it holds a purchase whose cycle has been cut"
		first, second = c.purchase(c.name, 1, amount), c.purchase(c.name, 1, amount)
		c.awaitCut(save(first, true))
		c.must("", "hold --member %s %s", c.name, first.names())
	}
	last := save(second, false) + c.known().latest().carry

	funding, err := handle.Funding(c.ctx, nil)
	if c.observe(previewsTrue, "a funding read is answered in a halt", err == nil, err) {
		for _, need := range funding.Needs {
			if need.Short.Sign() > 0 {
				c.must("", "mint --to %s --asset %s --amount %s --id %s", c.name, need.Asset, need.Short, c.newID("F"))
				c.noteJSON(notePayment, payment{To: c.name, Asset: need.Asset, Amount: need.Short.Uint64()})
			}
		}
	}
	c.believe(previewsTrue, rule, first, settles)
	c.believe(previewsTrue, rule, second, settles)
	resumeAgain := c.leaveOver(c.dice, change{kind: resume})
	c.enact(c.ctx, c.dice, change{kind: resume})
	haltAgain()
	c.awaitCut(c.known().open(now()))
	resumeAgain()
	c.until(c.ctx, pick(c.dice, groups[council]), func(info *pb.GetInfoResponse) bool { return info.SettledCycle >= last })
}

// grantAndRevoke gives a mandate whose answers are lost, and from another desk revokes it as soon as it is in force.
func (c *clerk) grantAndRevoke(round int) {
	limit := uint64(1000 + round)
	// ask returns the number of the last mandate or revocation at some authority, and whether this round's mandate is in force there.
	ask := func() (uint64, bool) {
		list, _ := c.insist(c.ctx, groups[council], 1, 1, &pb.GetMandatesRequest{Pass: c.authToken(c.name, council), TermsOnly: true}).(*pb.GetMandatesResponse)
		for _, s := range list.GetMandates() {
			if s.Mandate.GetVenue() == oldVenue {
				return s.Mandate.Number, s.Live && s.Mandate.CashLimit == limit
			}
		}
		return 0, false
	}
	c.door.losing.Store(true)
	waiting, returned := context.WithCancel(c.ctx)
	go func() {
		defer returned()
		c.command(noMishap, "", "mandate --member %s %s --cash %d --face 0 --timeout 30s", c.name, oldVenue, limit)
	}()
	var number uint64
	for number == 0 && sleep(waiting, cycle/10) {
		if last, inForce := ask(); inForce {
			number = last
		}
	}
	for t := (transcript{Code: 4}); number != 0 && t.Code != 0 && sleep(c.ctx, cycle/10); {
		t = c.command(noMishap, "", "mandate --member %s %s --revoke --genesis %s", c.name, oldVenue, c.cluster.GenesisPath())
	}
	c.door.losing.Store(false)
	<-waiting.Done()
	if number != 0 {
		c.awaitCut(c.known().open(now()))
		last, inForce := ask()
		// Five authorities have taken the revocation, but the one that answers may lag. Only answers count, so an outage uses up no tries.
		for tries := 0; last <= number && tries < 600 && sleep(c.ctx, 100*time.Millisecond); tries++ {
			last, inForce = ask()
		}
		c.observe(mandatesBind, "a revocation that the command reports has been taken", last > number, "number", number, "is still followed by nothing")
		c.observe(mandatesBind, "a mandate that was given once stays revoked, though its answer was lost", last <= number || !inForce, "number", number, "came back as", last)
	}
}

// probeWithFormerKey has a key replaced, and then guesses with the old one at a trade that the new one has signed.
func (c *clerk) probeWithFormerKey(int) {
	secret := c.obligation(c.name, rich[1], securities[0], 3, 300)
	guess := &pb.Obligation{
		TradeDate: secret.TradeDate, Buyer: c.name, Seller: rich[1], TradeId: secret.TradeId, Isin: secret.Isin, Quantity: 4, Cash: 300,
		Sender: buyer, Reference: c.newID("guess"),
	}
	guess.BuyerSignature = c.sign(c.name, council, c.net.sideDigest(guess))
	c.enact(c.ctx, c.dice, change{kind: replaceKey, name: c.name, key: c.newKey(c.newID("key"))})
	c.submit(c.name, c.signObligation(secret))
	for _, a := range c.send(&pb.SubmitRequest{Pass: c.authToken(rich[2], council), Obligations: []*pb.Obligation{guess}}).GetAnswers() {
		c.observe(replacedKeys, "a replaced key learns nothing of its owner's later trades", reasonOf(a) == "KEY_REPLACED" && a.Differs == 0, a.Refusal, "differs", a.Differs)
	}
}

func (c *clerk) askStatus(int) {
	t := c.command(noMishap, "", "status")
	c.observe(exitCodes, "status exits with a code of its own table", slices.Contains([]int{0, 3, 4, 7}, t.Code), t)
}

// fileStatement writes one cycle's statement three times: at once, in a command that may be killed, and some cycles later.
func (c *clerk) fileStatement(int) {
	number := c.known().open(now())
	c.settled(c.ctx, number)
	folder := filepath.Join(c.dir, c.newID("statement"))
	const line = "statement --member %s --cycle %d --format all --out %s"
	write := func(out string) map[string]string {
		// A read has no answer to lose, so it is only repeated while too few nodes can be reached.
		t := c.command(noMishap, "", line, c.name, number, out)
		for t.Code == 4 && sleep(c.ctx, cycle/5) {
			t = c.command(noMishap, "", line, c.name, number, out)
		}
		files := readFolder(out)
		c.observe(writtenWhole, "a statement of a settled cycle is written", t.Code == 0 && len(files) > 0, t)
		return files
	}
	first := write(folder + "-first")
	t := c.command(killed, "", line, c.name, number, folder+"-killed")
	left := readFolder(folder + "-killed")
	c.observe(writtenWhole, "a statement is whole or absent, though its command is killed", maps.Equal(left, first) || len(left) == 0 && t.Code != 0, t, folder)
	c.awaitCut(c.known().open(now()) + 2)
	c.observe(sameBytes, "a cycle's statement has the same bytes later", maps.Equal(write(folder+"-later"), first), folder)
}

// readFolder returns the contents of the files that can be read in a folder, by their paths in it.
func readFolder(folder string) map[string]string {
	files := map[string]string{}
	_ = fs.WalkDir(os.DirFS(folder), ".", func(path string, _ fs.DirEntry, _ error) error {
		if data, err := os.ReadFile(filepath.Join(folder, path)); err == nil {
			files[path] = string(data)
		}
		return nil
	})
	return files
}
