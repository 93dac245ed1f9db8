// Package api holds the schema of Korvane's public API, and converts between
// its messages and the signed values of package protocol.
package api

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// The most that one call may carry.
const (
	MaxRows         = 4096 // obligations or identities
	MaxAssets       = 4160 // in a read of positions
	MaxRequests     = 1024 // reservation requests or ledger transactions
	MaxPostings     = 2048 // over all the ledger transactions
	MaxTimelines    = 64   // cycles
	MaxRequestBytes = 4 << 20
)

// MaxStatusBytes has room for the longest response to GetStatus, in which every trade has the largest shape.
const MaxStatusBytes = 16 << 20

// MaxHandovers is the most that one response lists.
const MaxHandovers = 1024

// EpochHeader names, in each response, the latest epoch that the node knows, unless that is 0.
const EpochHeader = "Korvane-Epoch"

// RecoveredHeader names, in each response, the epoch that began with the council's last recovery, if it has had one.
const RecoveredHeader = "Korvane-Recovered"

// MembersPerPage is how many members one answer of GetHolders is about.
const MembersPerPage = 256

// ReservationsPerPage is the most reservations in one answer of ListReservations.
const ReservationsPerPage = 1024

// ConfigVersionHeader names, in each response, the latest configuration version that the node had reached when the call
// came, unless that is 0.
const ConfigVersionHeader = "Korvane-Edition"

// SlowHeader is in each response of a node that its group finds slow. Ask it, and its workers, after the others.
const SlowHeader = "Korvane-Slow"

// OutOfStepHeader is in each response of a node that is cut off from its group, or is catching up. Send a write that waits there elsewhere too.
const OutOfStepHeader = "Korvane-Out-Of-Step"

// Error returns the error with which a node turns down a whole call.
func Error(reason protocol.Reason) error {
	code, ok := map[protocol.Reason]connect.Code{
		protocol.BadPass:    connect.CodeUnauthenticated,
		protocol.RetryLater: connect.CodeResourceExhausted,
		protocol.NotReady:   connect.CodeUnavailable,
		protocol.NotKept:    connect.CodeOutOfRange,

		protocol.LostHistory: connect.CodeDataLoss,
	}[reason]
	if !ok {
		code = connect.CodeInvalidArgument
	}
	return connect.NewError(code, string(reason)+": "+reason.Advice())
}

const archiveAway = string(protocol.NotReady) + ": The node cannot reach that archived history just now; ask another node, or again later."

// ArchiveAway returns the error for a read that needs archived history, when the node could not get that in time.
func ArchiveAway() error { return connect.NewError(connect.CodeUnavailable, archiveAway) }

// IsArchiveAway undoes ArchiveAway.
func IsArchiveAway(err error) bool {
	e, ok := errors.AsType[*connect.Error](err)
	return ok && e.Message() == archiveAway
}

// retryInfo is the standard detail in which an error says when to come back.
const retryInfo = "google.rpc.RetryInfo"

// RetryLater returns the error with which a busy node turns down a call, and says how long the caller should stay away.
func RetryLater(wait time.Duration) error {
	refusal, _ := errors.AsType[*connect.Error](Error(protocol.RetryLater))
	detail, _ := connectproto.NewErrorDetail(&errdetails.RetryInfo{RetryDelay: durationpb.New(wait)}) // It cannot fail to encode.
	return refusal.WithDetail(detail)
}

// RetryAfter undoes RetryLater. For any other error it returns zero.
func RetryAfter(err error) time.Duration {
	if e, ok := errors.AsType[*connect.Error](err); ok && ReasonOf(err) == protocol.RetryLater {
		for _, detail := range e.Details() {
			var info errdetails.RetryInfo
			if detail.Type == retryInfo && proto.Unmarshal(detail.Value, &info) == nil {
				return max(info.RetryDelay.AsDuration(), 0)
			}
		}
	}
	return 0
}

// ReasonOf undoes Error. For any other error it returns OK.
func ReasonOf(err error) protocol.Reason {
	if e, ok := errors.AsType[*connect.Error](err); ok {
		if code, _, _ := strings.Cut(e.Message(), ":"); protocol.Reason(code).Advice() != "" {
			return protocol.Reason(code)
		}
	}
	return protocol.OK
}

// Refusal describes a reason, after any particulars. It returns nil for OK.
func Refusal(reason protocol.Reason, particulars string) *pb.Refusal {
	if reason == protocol.OK {
		return nil
	}
	return &pb.Refusal{Reason: string(reason), Message: strings.TrimSpace(particulars + " " + reason.Advice())}
}

// signature turns one of the wrong length into one that cannot verify, so that
// only its own row is refused.
func signature(b []byte) (s edsig.Signature) {
	if len(b) != 0 && len(b) != len(s) {
		b = bytes.Repeat([]byte{0xff}, len(s))
	}
	copy(s[:], b)
	return s
}

// small keeps a number that is out of range from wrapping round into range.
func small[T ~int32 | ~uint32](v T) uint8 { return uint8(min(uint32(v), math.MaxUint8)) }

// FromAuthToken converts an auth token to its message.
func FromAuthToken(p protocol.AuthToken) *pb.Pass {
	return &pb.Pass{Member: p.Member, ExpiresMs: p.Expires, Only: uint32(p.Only), Signature: p.Signature[:], ReadsRepos: true}
}

// ToAuthToken converts a message that was sent to the group.
func ToAuthToken(m *pb.Pass, g protocol.Group) protocol.AuthToken {
	return protocol.AuthToken{Member: m.GetMember(), Group: g, Expires: m.GetExpiresMs(), Only: small(m.GetOnly()), Signature: signature(m.GetSignature())}
}

// FromIdentity converts an identity to its message.
func FromIdentity(id protocol.Identity) *pb.Identity {
	return &pb.Identity{TradeDate: uint32(id.TradeDate), Buyer: id.Buyer, Seller: id.Seller, TradeId: id.TradeID, Venue: id.Venue}
}

// Identified is a message that holds an identity.
type Identified interface {
	GetTradeDate() uint32
	GetBuyer() string
	GetSeller() string
	GetTradeId() string
	GetVenue() string
}

// ToIdentity converts a message.
func ToIdentity(m Identified) protocol.Identity {
	return protocol.Identity{TradeDate: protocol.Date(m.GetTradeDate()), Buyer: m.GetBuyer(), Seller: m.GetSeller(), TradeID: m.GetTradeId(), Venue: m.GetVenue()}
}

// WithTerms is a message that holds an obligation's terms.
type WithTerms interface {
	GetIsin() string
	GetQuantity() uint64
	GetCash() uint64
	GetShape() uint32
	GetSettlementDate() uint32
	GetLastDay() uint32
	GetAcceptByMs() uint64
	GetMayHold() bool
	GetKind() string
	GetCloseMs() uint64
	GetCloseLastDay() uint32
	GetCloseCash() uint64
}

// ToTerms converts a message.
func ToTerms(m WithTerms) protocol.Terms {
	timing := protocol.Timing{
		SettlementDate: protocol.Date(m.GetSettlementDate()), LastDay: protocol.Date(m.GetLastDay()), AcceptByMS: m.GetAcceptByMs(), MayHold: m.GetMayHold(),
		Kind: protocol.KindNamed(m.GetKind()), CloseMS: m.GetCloseMs(), CloseLastDay: protocol.Date(m.GetCloseLastDay()), CloseCash: m.GetCloseCash(),
	}
	return protocol.Terms{ISIN: m.GetIsin(), Quantity: m.GetQuantity(), Cash: m.GetCash(), Shape: small(m.GetShape()), Timing: timing}
}

// FromPartOf converts an obligation's place in its trade to its message, which is nil if the trade is unshaped.
func FromPartOf(p protocol.PartOf) *pb.PartOf {
	if p.Part == 0 {
		return nil
	}
	return &pb.PartOf{Part: uint32(p.Part), Parts: uint32(p.Parts), TradeQuantity: p.TradeQuantity, TradeCash: p.TradeCash}
}

// ToPartOf undoes FromPartOf.
func ToPartOf(m *pb.PartOf) protocol.PartOf {
	return protocol.PartOf{Part: small(m.GetPart()), Parts: small(m.GetParts()), TradeQuantity: m.GetTradeQuantity(), TradeCash: m.GetTradeCash()}
}

// FromObligation converts an obligation to a message that shares its signatures.
func FromObligation(o *protocol.Obligation) *pb.Obligation {
	m := &pb.Obligation{
		TradeDate: uint32(o.TradeDate), Buyer: o.Buyer, Seller: o.Seller, TradeId: o.TradeID, Venue: o.Venue,
		Isin: o.ISIN, Quantity: o.Quantity, Cash: o.Cash, Shape: uint32(o.Shape), Cancel: o.Cancel,
		SettlementDate: uint32(o.SettlementDate), LastDay: uint32(o.LastDay), AcceptByMs: o.AcceptByMS, MayHold: o.MayHold, Kind: o.Kind.Name(),
		CloseMs: o.CloseMS, CloseLastDay: uint32(o.CloseLastDay), CloseCash: o.CloseCash,
	}
	if o.OneSided() {
		m.Sender = pb.Party(o.Side.From)
		m.Reference = o.Side.Reference
		m.Tolerance = o.Side.Tolerance
		m.Withdraw = o.Side.Withdraw
		m.Modify = o.Side.Modify
		m.Replaces = o.Side.Replaces
		m.Hold = o.Side.Hold
		m.Urgent = o.Side.Urgent
		m.FirstCycle = o.Side.FirstCycle
		m.Proviso = pb.Proviso(o.Side.Proviso)
	}
	if !o.FromVenue() && o.Side.From != protocol.SellerParty {
		m.BuyerSignature = o.BuyerSignature[:]
	}
	if !o.FromVenue() && o.Side.From != protocol.BuyerParty {
		m.SellerSignature = o.SellerSignature[:]
	}
	return m
}

// ToObligation converts a message.
func ToObligation(m *pb.Obligation) protocol.Obligation {
	return protocol.Obligation{
		Identity: ToIdentity(m), Terms: ToTerms(m), Cancel: m.GetCancel(),
		Side: protocol.Side{
			From: ToParty(m.GetSender()), Reference: m.GetReference(), Tolerance: m.GetTolerance(), Withdraw: m.GetWithdraw(),
			Modify: m.GetModify(), Replaces: m.GetReplaces(), Hold: m.GetHold(), Urgent: m.GetUrgent(), FirstCycle: m.GetFirstCycle(),
			Proviso: protocol.Proviso(small(m.GetProviso())),
		},
		BuyerSignature: signature(m.GetBuyerSignature()), SellerSignature: signature(m.GetSellerSignature()),
	}
}

// FromRequest converts a request to its message.
func FromRequest(q protocol.Request) *pb.ReservationRequest {
	return &pb.ReservationRequest{
		Action: pb.ReservationRequest_Action(q.Action), Id: q.ID, Member: q.Member, Beneficiary: q.Beneficiary,
		Asset: q.Asset, Amount: q.Amount, Reservation: q.Reservation, Signature: q.Signature[:],
	}
}

// ToRequest converts a message.
func ToRequest(m *pb.ReservationRequest) protocol.Request {
	return protocol.Request{
		Action: protocol.Action(small(m.GetAction())), ID: m.GetId(), Member: m.GetMember(), Beneficiary: m.GetBeneficiary(),
		Asset: m.GetAsset(), Amount: m.GetAmount(), Reservation: m.GetReservation(), Signature: signature(m.GetSignature()),
	}
}

// FromTransaction converts a ledger transaction to its message.
func FromTransaction(o protocol.Transaction) *pb.Order {
	m := &pb.Order{Kind: pb.Order_Kind(o.Kind), Id: o.ID, From: o.From, Signature: o.Signature[:]}
	for _, p := range o.Postings {
		m.Postings = append(m.Postings, &pb.Posting{Member: p.Member, Asset: p.Asset, Amount: p.Amount})
	}
	return m
}

// ToTransaction converts a message that was sent to the ledger.
func ToTransaction(m *pb.Order, ledger protocol.Group) protocol.Transaction {
	o := protocol.Transaction{Ledger: ledger, Kind: protocol.TransactionKind(small(m.GetKind())), ID: m.GetId(), From: m.GetFrom(), Signature: signature(m.GetSignature())}
	for _, p := range m.GetPostings() {
		o.Postings = append(o.Postings, protocol.Posting{Member: p.GetMember(), Asset: p.GetAsset(), Amount: p.GetAmount()})
	}
	return o
}

// FromPath joins the steps of a Merkle path.
func FromPath(path []protocol.Hash) []byte {
	b := make([]byte, 0, len(path)*len(protocol.Hash{}))
	for _, h := range path {
		b = append(b, h[:]...)
	}
	return b
}

// ToPath undoes FromPath.
func ToPath(b []byte) ([]protocol.Hash, error) {
	return wire.Parse(b, func(r *wire.Reader) []protocol.Hash {
		path := make([]protocol.Hash, len(b)/len(protocol.Hash{}))
		for i := range path {
			path[i] = r.Hash()
		}
		return path
	})
}

// FromProof converts a proof to its message.
func FromProof(p protocol.Proof) *pb.Proof {
	return &pb.Proof{Attestation: p.Attestation.Append(nil), Index: p.Index, Path: FromPath(p.Path)}
}

// ToProof converts a message. It does not verify it.
func ToProof(m *pb.Proof) (protocol.Proof, error) {
	attestation, errAttestation := wire.Parse(m.GetAttestation(), protocol.ReadAttestation)
	path, errPath := ToPath(m.GetPath())
	return protocol.Proof{Attestation: attestation, Index: m.GetIndex(), Path: path}, errors.Join(errAttestation, errPath)
}

// DescribeShortfall says in a clause as much as the shortfall holds.
func DescribeShortfall(m *pb.Shortfall) string {
	return DescribeShortfallOf(m, fmt.Sprintf("%d of %s", m.GetLacked(), m.GetAsset()))
}

// DescribeShortfallOf is DescribeShortfall with the caller's own words for the amount, if the shortfall has one.
func DescribeShortfallOf(m *pb.Shortfall, amount string) string {
	what := "was short in its other business"
	if m.GetLacked() > 0 {
		what = "lacked " + amount
	} else if m.GetAsset() != "" {
		what = "was short of " + m.Asset
	}
	if m.GetKnockOn() {
		return fmt.Sprintf("%s %s only because others did not pay or deliver to it (a knock-on failure)", m.GetMember(), what)
	}
	return m.GetMember() + " " + what
}
