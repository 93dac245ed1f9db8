package monitor

import (
	"container/list"
	"sync"
	"time"
)

// refusalGap ends a member's run of refusals and delays. The SDK goes round the seven authorities, and stays away
// from one for two seconds at most, so a member that is still waiting is held back here again sooner than this.
const refusalGap = 4 * time.Second

// A Backlog says how obligations fare on their way in. It names no member.
type Backlog struct {
	// Rows have been let in and have no answer yet. The oldest of them has waited for OldestWait.
	Rows       uint64
	OldestWait time.Duration
	// RefusedMembers are being told to retry later, and have had RefusedCalls turned away since that began.
	RefusedMembers uint32
	RefusedCalls   uint64
	// Overloaded is how long two members have both been refused or delayed without a pause. Their other rows
	// wait at the member, where no node can count them, so this stands in for their wait.
	// One member alone does not count: it may only be sending more than its share.
	Overloaded time.Duration
	// ReportedRows is how many rows the members that are refused, delayed or put off say they are holding back, and
	// ReportedWait the longest wait that any of them reports. Any member can make these up, so they page nobody.
	ReportedRows uint64
	ReportedWait time.Duration
	Fill         Fill
}

// Join returns the backlog of two processes together. The same members may be refused at both.
func (b Backlog) Join(other Backlog) Backlog {
	return Backlog{
		Rows:           b.Rows + other.Rows,
		OldestWait:     max(b.OldestWait, other.OldestWait),
		RefusedMembers: max(b.RefusedMembers, other.RefusedMembers),
		RefusedCalls:   b.RefusedCalls + other.RefusedCalls,
		Overloaded:     max(b.Overloaded, other.Overloaded),
		ReportedRows:   max(b.ReportedRows, other.ReportedRows),
		ReportedWait:   max(b.ReportedWait, other.ReportedWait),
		Fill:           fuller(b.Fill, other.Fill),
	}
}

// An IntakeMeter measures one process's [Backlog], at a constant cost for each call and none for each row.
// Its zero value is ready to use.
type IntakeMeter struct {
	mu       sync.Mutex
	rows     uint64
	waiting  list.List // when each call was let in, oldest first
	refusals map[string]refusalRun
	putOff   map[string]refusalRun
	fills    func() []Fill
}

// A refusalRun is one member's refusals and delays, with less than refusalGap between any two.
type refusalRun struct {
	first, last  time.Time
	calls        uint64 // that were refused
	reportedRows uint32
	reportedWait time.Duration
}

// Admit counts a call's rows as waiting until answered is called.
func (m *IntakeMeter) Admit(rows int) (answered func()) {
	if rows == 0 {
		return func() {}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rows += uint64(rows)
	call := m.waiting.PushBack(time.Now())
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.rows -= uint64(rows)
		m.waiting.Remove(call)
	}
}

// Refuse counts a call that found no room. The member's auth token must have been verified,
// so that an unauthenticated client can neither grow the table nor pass for several members.
func (m *IntakeMeter) Refuse(member string) { m.holdBack(member, 1) }

// Delay is Refuse for a call that was let in after a long wait.
func (m *IntakeMeter) Delay(member string) { m.holdBack(member, 0) }

// Report notes what a member says of its own backlog. It is ignored unless the member is being held back here.
func (m *IntakeMeter) Report(member string, rows uint32, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if run, held := m.refusals[member]; held {
		run.reportedRows = rows
		run.reportedWait = wait
		m.refusals[member] = run
	}
}

func (m *IntakeMeter) holdBack(member string, refusedCalls uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, run := time.Now(), m.refusals[member]
	if now.Sub(run.last) >= refusalGap {
		run = refusalRun{first: now}
	}
	run.last = now
	run.calls += refusedCalls
	if m.refusals == nil {
		m.refusals = map[string]refusalRun{}
	}
	m.refusals[member] = run
}

// Backlog returns the figures of this moment.
func (m *IntakeMeter) Backlog() Backlog {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, b := time.Now(), Backlog{Rows: m.rows}
	if oldest := m.waiting.Front(); oldest != nil {
		b.OldestWait = now.Sub(oldest.Value.(time.Time))
	}
	var longest time.Duration
	for member, run := range m.refusals {
		if now.Sub(run.last) >= refusalGap {
			delete(m.refusals, member)
			continue
		}
		if run.calls > 0 {
			b.RefusedMembers++
		}
		b.ReportedRows += uint64(run.reportedRows)
		b.ReportedWait = max(b.ReportedWait, run.reportedWait)
		b.RefusedCalls += run.calls
		length := run.last.Sub(run.first)
		b.Overloaded = max(b.Overloaded, min(longest, length))
		longest = max(longest, length)
	}
	m.addLimits(&b, now)
	return b
}

// ExportIntake exports this process's backlog.
func (m *Monitor) ExportIntake() {
	m.exportFill()
	m.Gauge("intake_waiting_rows", "Obligations that this process has let in, and has not answered yet.", func() float64 {
		return float64(m.Intake.Backlog().Rows)
	})
	m.Gauge("intake_oldest_wait_seconds", "How long the oldest obligation that this process has not answered has waited.", func() float64 {
		return m.Intake.Backlog().OldestWait.Seconds()
	})
	m.Gauge("intake_refused_members", "Members whose obligations are being refused for lack of room.", func() float64 {
		return float64(m.Intake.Backlog().RefusedMembers)
	})
	m.Gauge("intake_overload_seconds", "How long two or more members have been refused or delayed without a pause.", func() float64 {
		return m.Intake.Backlog().Overloaded.Seconds()
	})
	m.Gauge("intake_reported_rows", "Obligations that members who are refused, delayed or put off by a limit say they are holding back.", func() float64 {
		return float64(m.Intake.Backlog().ReportedRows)
	})
	m.Gauge("intake_reported_wait_seconds", "The longest wait that any member who is refused, delayed or put off reports.", func() float64 {
		return m.Intake.Backlog().ReportedWait.Seconds()
	})
}
