package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// A Plan is a dismissal or a recovery, as it goes round for its signatures. A ledger's has only the recovery of the decree.
type Plan struct {
	protocol.Decree
	// Entries lead from the surviving history to the recovery. They name members' accounts.
	Entries []machine.Entry

	// exchanges are what a ledger's issuer checks it by. They have that ledger's legs, and so go in a file of their own.
	exchanges []exchange
}

const exchangesSuffix = ".receipts"

// Recovery returns nil for a dismissal.
func (p *Plan) Recovery() *protocol.Recovery {
	if p.Transition == nil {
		return nil
	}
	return p.Transition.Recovery
}

// OfLedger reports whether the plan is enacted by motion. Any other is a decree.
func (p *Plan) OfLedger() bool { return p.Recovery() != nil && p.Recovery().Group.IsLedger() }

// planFile has no words, which could differ from the bytes that are signed.
type planFile struct {
	Genesis    protocol.Key `json:"genesis_hash"`
	Epoch      uint32       `json:"epoch"`
	Lapses     int64        `json:"lapses_ms"`
	Transition []byte       `json:"transition"`
	// Approvals has each operator's signature, or nothing.
	Approvals [protocol.Authorities][]byte `json:"approvals"`
	Entries   [][]byte                     `json:"entries"`
}

// Save writes the plan of a network's recovery.
func (p *Plan) Save(path string, net *protocol.Network) error {
	f := planFile{Genesis: net.ID, Epoch: p.Epoch, Lapses: p.Lapses}
	if p.Transition != nil {
		f.Transition = p.Transition.Append(nil)
	}
	for _, approval := range p.Approvals {
		f.Approvals[approval.Signer] = approval.Signature[:]
	}
	for _, e := range p.Entries {
		f.Entries = append(f.Entries, e.Encode())
	}
	text, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	if len(p.exchanges) > 0 {
		if err := disk.WriteOutput(path+exchangesSuffix, wire.AppendList(nil, p.exchanges, exchange.append)); err != nil {
			return err
		}
	}
	return disk.WriteOutput(path, append(text, '\n'))
}

// Load undoes Save. It also returns the hash of the genesis that the plan is for.
func Load(path string) (*Plan, protocol.Hash, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, protocol.Hash{}, err
	}
	var f planFile
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	unread := decoder.Decode(&f)
	p, err := f.plan()
	if err = cmp.Or(unread, err); err != nil {
		return nil, protocol.Hash{}, fmt.Errorf("%s is no plan of a recovery: %w", path, err)
	}
	data, err := os.ReadFile(path + exchangesSuffix)
	if err == nil {
		p.exchanges, err = wire.Parse(data, func(r *wire.Reader) []exchange { return wire.List(r, len(protocol.Hash{}), readExchange) })
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, protocol.Hash{}, fmt.Errorf("%s: %w", path+exchangesSuffix, err)
	}
	return p, f.Genesis, nil
}

func (f planFile) plan() (*Plan, error) {
	p := &Plan{Decree: protocol.Decree{Epoch: f.Epoch, Lapses: f.Lapses}}
	for signer, signature := range f.Approvals {
		if len(signature) == len(edsig.Signature{}) {
			p.Approvals = append(p.Approvals, protocol.SignatureShare{Signer: uint8(signer), Signature: edsig.Signature(signature)})
		} else if len(signature) > 0 {
			return nil, protocol.ErrMalformed
		}
	}
	for _, encoded := range f.Entries {
		e, err := machine.ParseEntry(encoded)
		if err != nil {
			return nil, err
		}
		p.Entries = append(p.Entries, e)
	}
	if len(f.Transition) == 0 {
		return p, nil
	}
	transition, err := wire.Parse(f.Transition, protocol.ReadTransition)
	if err != nil || transition.Recovery == nil {
		return nil, protocol.ErrMalformed
	}
	p.Transition = &transition
	return p, nil
}

// Describe says in plain words all that a signature on the plan approves. The network must be as amended.
func (p *Plan) Describe(net *protocol.Network) (sentences []string, _ error) {
	r := p.Recovery()
	if !p.OfLedger() {
		what := "Dismiss the council. Neither ledger will take an instruction from its present nodes, ever again."
		if r != nil {
			what = r.String()
		}
		return []string{what, fmt.Sprintf("It is for epoch %d, and lapses if a cycle from %s is settled. It has %d signatures, and the ledgers will take it if five are by operators' present keys.",
			p.Epoch, time.UnixMilli(p.Lapses).UTC().Format(time.RFC3339), len(p.Approvals))}, nil
	}
	replay, err := p.replay()
	sentences = []string{r.String()}
	for _, f := range replay.Funding {
		if !net.Holds(r.Group, f.Account) {
			return nil, errors.New("the plan funds an account that the ledger cannot have")
		}
		sentences = append(sentences, fmt.Sprintf("For instruction %d, %s.", f.Instruction, audit.DescribeFunding(net, f)))
	}
	if slices.ContainsFunc(replay.Funding, func(f protocol.Funding) bool { return f.Amount < 0 }) {
		sentences = append(sentences, "The supply is full. What is withheld counts towards a burn, and is given back as soon as there is room.")
	}
	if len(replay.Funding) > 0 && len(replay.Trace.Payments) > 0 {
		sentences = append(sentences, "A lost payment that is sent again repays its payee's deposit by itself, unless it was made before version 3. Afterwards, burn of these only what the audit lists as not repaid.")
	} else if len(replay.Funding) > 0 {
		sentences = append(sentences, "The ledger cannot tell which payments were lost. The issuer must burn each deposit once its payment has been sent again.")
	}
	return sentences, err
}

func (p *Plan) replay() (protocol.Replay, error) {
	if r := p.Recovery(); r != nil && len(p.Entries) == 1 && p.Entries[0].Claim.Root == r.Replay {
		if replay, ok := machine.ReplayIn(p.Entries[0]); ok && len(replay.Funding) == int(r.Funded) {
			return replay, nil
		}
	}
	return protocol.Replay{}, errors.New("the plan's deposits are not those that its recovery names")
}

// Consent adds the issuer's signature to a ledger's plan.
func (p *Plan) Consent(net *protocol.Network, issuer edsig.Signer) (err error) {
	r := p.Recovery()
	r.Consent, err = issuer.Sign(net.RecoveryDigest(*r))
	return cmp.Or(err, net.Allows(protocol.Motion{Lapses: 1, Changes: []protocol.Change{*r}}))
}

// Approve adds an operator's signature to a decree, in the place of any earlier one.
func (p *Plan) Approve(net *protocol.Network, authority int, operator edsig.Signer) error {
	signature, err := operator.Sign(net.DecreeDigest(p.Decree))
	approval := protocol.SignatureShare{Signer: uint8(authority), Signature: signature}
	p.Approvals = append(slices.DeleteFunc(p.Approvals, func(s protocol.SignatureShare) bool { return s.Signer == approval.Signer }), approval)
	slices.SortFunc(p.Approvals, func(a, b protocol.SignatureShare) int { return cmp.Compare(a.Signer, b.Signer) })
	return err
}
