package shards

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// catchUpTimeout is how long a read waits for a shard to reach its log, before it is told to ask another.
const catchUpTimeout = 2 * time.Second

// A Service answers the calls about obligations, which need only their shards. A council process
// counts its other calls of the same kinds against the exported queues and cores.
type Service struct {
	// Submissions decides whose rows go next.
	Submissions *apiserver.Submissions
	// Reads bounds members' reads, and Proofs their calls for proofs.
	Reads, Proofs *apiserver.Queue
	// OperatorReads bounds those of the operator's calls that may wait for a state machine.
	OperatorReads *apiserver.Queue
	// ReadCores are apart from intake's, because reads may wait for the council and intake never does.
	ReadCores *apiserver.Cores

	set        *Set
	examiner   *apiserver.Pool[protocol.Obligation, protocol.Finding]
	allowances allowances
	stages     stageLog
}

// NewService returns the service for a process's shards.
func NewService(set *Set) *Service {
	n := set.node
	examine := func(rows []protocol.Obligation) []protocol.Finding { return n.Net().ExamineObligations(rows) }
	// A signature by a former key fails the batch's check first, like a bad one.
	spoils := func(found protocol.Finding) bool {
		return found.Reason == protocol.BadSignature || found.ConfigVersion < n.Net().ConfigVersion
	}
	return &Service{
		Submissions:   set.Scheduler.Submissions(),
		Reads:         set.Scheduler.Queue(apiserver.Reads),
		Proofs:        set.Scheduler.Queue(apiserver.Proofs),
		OperatorReads: set.Scheduler.Queue(apiserver.WatcherReads),
		ReadCores:     set.Scheduler.Cores(apiserver.Reading),
		set:           set,
		examiner:      apiserver.NewPool(set.checkers, examine, spoils),
	}
}

// A parcel is the rows of one call that belong to one shard, and are signed by the keys of one configuration version,
// either all by their parties or all by the call's bundle.
type parcel struct {
	configVersion     uint32
	bundled           bool
	rows              []int
	packed            intake.Packed // has those rows, until a batch does
	exemptions        []protocol.SideID
	drawn, lastPlaces int64 // how many of its rows came from the caller's portion, and took its last places
	batcher           *batcher
	batch             *batch
	first             int // where they start in the batch
}

func parcelFor(parcels *[]parcel, configVersion uint32, bundled bool) *parcel {
	i := slices.IndexFunc(*parcels, func(p parcel) bool { return p.configVersion == configVersion && p.bundled == bundled })
	if i < 0 {
		i = len(*parcels)
		*parcels = append(*parcels, parcel{configVersion: configVersion, bundled: bundled})
	}
	return &(*parcels)[i]
}

// sort puts some rows of a call in parcels, by shard, and tells refuse of those that are wrong in themselves.
func (s *Service) sort(caller string, call *api.Rows, rows split, c *callBundle, refuse func(row int, reason protocol.Reason)) [][]parcel {
	parcels := make([][]parcel, len(s.set.batchers))
	signed := rows.here
	if c != nil {
		signed = nil
		var o protocol.Obligation
		for i, row := range rows.here {
			if !call.Read(row, &o).FromVenue() {
				signed = append(signed, row)
				continue
			}
			if c.found.Reason != protocol.OK {
				refuse(row, c.found.Reason)
				continue
			}
			p := parcelFor(&parcels[rows.shard[row]], c.found.ConfigVersion, true)
			if i == 0 { // The SDK's calls make one parcel.
				p.rows = make([]int, 0, len(rows.here))
				p.packed.Grow(len(rows.here))
			}
			if reason := p.packed.AddBundled(c.net, &c.bundle, &o); reason != protocol.OK {
				refuse(row, reason)
			} else {
				p.rows = append(p.rows, row)
			}
		}
	}
	if len(signed) == 0 {
		return parcels
	}
	obligations := call.Obligations(signed)
	findings := s.examiner.Do(caller, obligations)
	net := s.set.node.Net() // It is no earlier than the one in which they were examined.
	for i, row := range signed {
		if findings[i].Reason != protocol.OK {
			refuse(row, findings[i].Reason)
			continue
		}
		p := parcelFor(&parcels[rows.shard[row]], findings[i].ConfigVersion, false)
		p.rows = append(p.rows, row)
		p.packed.Add(net, &obligations[i])
	}
	return parcels
}

// Submit saves obligations, and returns five authorities' answer to each.
func (s *Service) Submit(ctx context.Context, request *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	came := time.Now()
	call, err := api.RowsOf(request)
	if err != nil {
		return nil, err
	}
	if err := s.admitAfterStart(ctx, call); err != nil {
		return nil, err
	}
	turn, err := s.Submissions.Enter(ctx, request, call)
	if err != nil {
		return nil, err
	}

	response := &pb.SubmitResponse{Answers: make([]*pb.Answer, call.Len()), QueuedMs: uint32(turn.Queued.Milliseconds())}
	response.SpacingMs = uint32(turn.Spacing.Milliseconds())
	identity := func(row int) *protocol.Identity { return &call.Read(row, new(protocol.Obligation)).Identity }
	rows, err := s.set.split(s.set.node.Net().ShardsOfSpelt(call.Spelling(), identity))
	if err != nil {
		turn.Leave()
		return nil, err
	}
	bundle, err := s.examineBundle(ctx, request, call)
	if err != nil {
		turn.Leave()
		return nil, err
	}
	forwarded := rows.forward(ctx, func(ctx context.Context, worker rpc.ClearingServiceClient, rows []int) (func(), error) {
		passed := &pb.SubmitRequest{
			Pass: request.Pass, Bundle: bundle.message(rows), RangePaths: request.RangePaths,
			OnlyIfPrompt: request.OnlyIfPrompt, BacklogRows: request.BacklogRows, BacklogMs: request.BacklogMs,
		}
		call.Load(passed, rows)
		theirs, err := worker.Submit(ctx, passed)
		return func() { mergeAnswers(response, theirs, rows) }, err
	})
	answered := s.set.node.Monitor.Intake.Admit(len(rows.here)) // A worker counts the rows that are passed on to it.
	net := s.set.node.Net()
	parcels := s.sort(request.Pass.Member, call, rows, bundle, func(row int, reason protocol.Reason) {
		response.Answers[row] = &pb.Answer{Refusal: api.Refusal(apiserver.Sure(net, request.Pass, reason), "")}
	})
	packedAt := time.Now()
	var sent []parcel
	firm := net.FirmNamed(request.Pass.Member)
	allowance := s.allowances.left(firm, time.Now())
	for shard := range parcels {
		for _, p := range parcels[shard] {
			allowance = s.set.batchers[shard].screen(&p, call, firm, allowance, func(row int, reason protocol.Reason) {
				response.Answers[row] = &pb.Answer{Refusal: api.Refusal(reason, "")}
			})
			if len(p.rows) == 0 {
				continue
			}
			if p.bundled {
				p.packed.Cover(bundle.keep(p.rows))
			}
			p.batch, p.first = s.set.batchers[shard].add(p.configVersion, &p.packed)
			p.batcher = s.set.batchers[shard]
			p.packed = intake.Packed{}
			sent = append(sent, p)
		}
	}

	s.set.notePutOff(request, response.Answers)

	// The room stays taken until the batches are through, or hanging up would lift the limit.
	finish := func() error {
		defer turn.Leave()
		var saved, ordered, overtaken int
		for _, p := range sent {
			<-p.batch.done
			p.batcher.finish(&p, firm, p.saved()+p.overtaken())
			ordered += len(p.rows)
			overtaken += p.overtaken()
			saved += p.saved()
		}
		s.allowances.charge(firm, saved, ordered-saved-overtaken, time.Now())
		answered()
		err := forwarded()
		turn.Ordered = ordered + attested(response, rows.away)
		return err
	}
	if len(rows.away) == 0 && allStored(ctx, sent) {
		turn.Stored()
	}
	for _, p := range sent {
		select {
		case <-p.batch.done:
		case <-ctx.Done():
			go finish() //nolint:errcheck // The caller has hung up.
			return nil, ctx.Err()
		}
	}
	if err := finish(); err != nil {
		return nil, err
	}

	var height uint64
	for _, p := range sent {
		height = max(height, p.batch.height)
	}
	for _, p := range sent {
		if len(p.batch.attestation.Shares) == 0 {
			return nil, api.Error(protocol.NotReady)
		}
		if err := apiserver.AwaitCovered(ctx, s.set.node, height); err != nil {
			return nil, err
		}
		p.answer(response, request)
		response.Trickle = p.batcher.trickle.trickling(s.set.node.Now())
	}
	if len(sent) > 0 {
		ended := sent[0].batch.ended
		ended[stageAdmitted] = came.Add(turn.Queued)
		ended[stagePacked] = packedAt
		ended[stageCovered] = time.Now()
		s.stages.note(s.set.node.Log, len(sent[0].rows), came, ended)
	}
	response.Answers = slices.DeleteFunc(response.Answers, func(a *pb.Answer) bool { return a == nil }) // An earlier one repeats for those.
	return response, nil
}

// allStored waits until five authorities have stored each parcel's batch. It reports false if one is done first, or the caller has gone.
func allStored(ctx context.Context, sent []parcel) bool {
	for _, p := range sent {
		select {
		case <-p.batch.stored:
		case <-p.batch.done:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return len(sent) > 0
}

// attested counts the rows that workers have had ordered.
func attested(response *pb.SubmitResponse, away map[*connect.Client][]int) (count int) {
	for _, rows := range away {
		for _, row := range rows {
			if answer := response.Answers[row]; answer != nil && answer.Attestation != nil {
				count++
			}
		}
	}
	return count
}

// mergeAnswers adds a worker's answers to some of the rows.
func mergeAnswers(response, theirs *pb.SubmitResponse, rows []int) {
	response.QueuedMs = max(response.QueuedMs, theirs.QueuedMs)
	for i, answer := range theirs.Answers {
		response.Answers[rows[i]] = answer
		if answer.Attestation != nil {
			*answer.Attestation += uint32(len(response.Attestations))
		}
	}
	response.Attestations = append(response.Attestations, theirs.Attestations...)
	response.RangePaths = append(response.RangePaths, theirs.RangePaths...)
}

// saved counts the rows that saved something for the first time. The batch must be done.
func (p parcel) saved() (count int) {
	select {
	case <-p.batch.ordered:
	default:
		return 0 // It was given up, but its rows may have been stored.
	}
	for _, saved := range p.batch.answered.Saved[p.first:][:len(p.rows)] {
		if saved {
			count++
		}
	}
	return count
}

func (p parcel) answer(response *pb.SubmitResponse, request *pb.SubmitRequest) {
	rangePaths := request.RangePaths
	attestation := uint32(len(response.Attestations))
	response.Attestations = append(response.Attestations, p.batch.attestation.Append(nil))
	if rangePaths {
		response.RangePaths = append(response.RangePaths, api.FromPath(p.batch.answered.Tree.RangePath(p.first, len(p.rows))))
	}
	answers := p.batch.answered.Answers[p.first:]
	mayRepeat := rangePaths && request.RepeatAnswers && len(request.SpeltRows) > 0
	repeats := func(i int) bool {
		return mayRepeat && i > 0 && p.rows[i] == p.rows[i-1]+1 && answers[i] == answers[i-1]
	}
	stated := make([]int, 0, len(p.rows))
	for i := range p.rows {
		if !repeats(i) {
			stated = append(stated, i)
		}
	}
	messages := make([]pb.Answer, len(stated))
	var refusal *pb.Refusal // Answers with the same reason share it, as half of all sides do.
	var refused protocol.Answer
	for number, i := range stated {
		row, index := p.rows[i], p.first+i
		next := len(p.rows)
		if number+1 < len(stated) {
			next = stated[number+1]
		}
		a, m := &answers[i], &messages[number]
		m.Repeats = uint32(next - i - 1)
		if a.Reason != protocol.OK {
			if a.Reason != refused.Reason || a.Differs != refused.Differs {
				refused = *a
				refusal = refusalOf(a)
			}
			m.Refusal = refusal
		}
		m.Cycle = a.Cycle
		m.Differs = uint32(a.Differs)
		m.Attestation = &attestation
		m.Index = uint32(index)
		m.Match = api.FromMatch(a.Match)
		if !rangePaths {
			m.Path = api.FromPath(p.batch.answered.Tree.Path(index))
		}
		response.Answers[row] = m
		if a.Reason == protocol.Forgotten {
			m.Refusal = nil
			m.Forgotten = a.Reason.Advice()
		} else if a.Reason.Kept() {
			m.Kept = m.Refusal
			m.Refusal = nil
		}
	}
}

func refusalOf(a *protocol.Answer) *pb.Refusal {
	if a.Differs == 0 {
		return api.Refusal(a.Reason, "")
	}
	return api.Refusal(a.Reason, fmt.Sprintf("It differs in: %s.", a.Differs))
}
