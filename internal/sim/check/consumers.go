package check

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
)

// retentionSlack allows for the clocks of the relay and the coordinator to differ.
const retentionSlack = 500 * time.Millisecond

// judgeConsumer compares what one consumer got with the history.
func (h *history) judgeConsumer(r *consumer.Record) {
	for _, problem := range r.Broken {
		h.findings.Add(SameBytes, "%s: %s", r.Spec.Name, problem)
	}
	if r.Spec.Until > 0 && r.After == r.Spec.Until { // an empty stretch of a replay
		return
	}
	if r.Connections == 0 {
		h.findings.Add(Absent, "%s never connected to its feed: %s", r.Spec.Name, cmp.Or(r.LastFailure, "no attempt ended"))
		return
	}
	after, filter := max(r.After, r.Spec.After), r.Spec.Filter()
	if r.After < 0 && r.Joined > 0 && !r.Spec.Live() {
		after = h.headAtJoining(r)
	}
	if r.Trimmed && r.Frames > 0 {
		after = h.judgeTrimmedStart(r, filter, after)
	}
	h.compare(r, h.expected(r, filter, after))
	h.judgeEnd(r, filter, max(after, r.Position()))
	isSlow := r.Spec.Stall > 0 || r.Spec.ReadRate > 0
	if isSlow && len(r.Spec.ReconnectAt) == 0 && !h.Disturbed && r.Connections > 1 && r.TooSlow == 0 && r.Ended == "" {
		h.findings.Add(NoSkip, "%s was cut off with no error frame: %s", r.Spec.Name, r.LastFailure)
	}
}

// headAtJoining returns the seq after which a consumer that gave no cursor must be whole: from its first event, and from any that was due later.
func (h *history) headAtJoining(r *consumer.Record) (after int64) {
	// Only a fault or the scenario may cost it a connection before it has a cursor, and neither excuses that it got nothing at all.
	joined := r.FirstJoined
	if r.Position() > 0 && (h.Disturbed || len(r.Spec.ReconnectAt) > 0) {
		joined = r.Joined
	}
	for _, d := range h.events {
		if r.Frames > 0 && d.Seq >= r.First || d.source != nil && h.scheduled(d.source) > joined-r.Clock {
			break
		}
		after = d.Seq
	}
	return after
}

// judgeTrimmedStart judges a stream that began with an #info, and returns the seq after which it must be whole.
func (h *history) judgeTrimmedStart(r *consumer.Record, filter *frame.Filter, after int64) int64 {
	for _, d := range slices.Backward(h.events[h.indexAfter(after):h.indexAfter(r.First-1)]) {
		if !filter.Wants(d.Traits()) {
			continue
		}
		if r.After > 0 {
			h.findings.Add(NoSkip, "%s was moved from cursor %d to seq %d instead of being disconnected", r.Spec.Name, r.After, r.First)
		}
		h.judgeExpiry(r, d, r.FirstAt)
		break
	}
	return r.First - 1
}

// judgeExpiry judges the relay's claim, made at a moment on the consumer's clock, that an event is gone.
func (h *history) judgeExpiry(r *consumer.Record, d delivery, moment int64) {
	born := d.arrived
	if d.source != nil {
		born = h.scheduled(d.source)
	}
	if age := time.Duration(moment-r.Clock-born) * time.Microsecond; age+retentionSlack < h.Scenario.Relay.Retention {
		h.findings.Add(SameBytes, "%s could not get seq %d at an age of %v, inside the retention window", r.Spec.Name, d.Seq, age)
	}
}

// expected returns the digests of all that a consumer is owed, as far as it got.
func (h *history) expected(r *consumer.Record, filter *frame.Filter, after int64) (want consumer.Digests) {
	replaced := h.judgeTakedowns(r, filter)
	owe := func(seq int64, did, hash uint64) {
		if replaced[seq] {
			return
		}
		if redaction, redacted := h.redactions[did]; redacted && redaction.To < r.Dialled-r.Clock {
			h.findings.Add(Redacted, "%s connected after the redaction of the account at seq %d, and did not get a takedown there", r.Spec.Name, seq)
		}
		want.Add(seq, hash)
	}
	if r.Spec.Records {
		h.eachOwedLine(r, filter, after, owe)
		return want
	}
	for _, position := range h.wantedAfter(filter, after) {
		if d := h.events[position]; d.Seq <= r.Position() {
			owe(d.Seq, d.DID, d.Hash)
		}
	}
	return want
}

func (h *history) compare(r *consumer.Record, want consumer.Digests) {
	for got := r.Digests; len(want) > 0 || len(got) > 0; want, got = want[1:], got[1:] {
		switch {
		case len(got) == 0 || len(want) > 0 && want[0].Index < got[0].Index:
			h.differ(r, want[0], consumer.Digest{})
		case len(want) == 0 || got[0].Index < want[0].Index:
			h.differ(r, consumer.Digest{}, got[0])
		case got[0] != want[0]:
			h.differ(r, want[0], got[0])
		default:
			continue
		}
		return
	}
}

func (h *history) differ(r *consumer.Record, want, got consumer.Digest) {
	from := max(want.Index, got.Index) * consumer.DigestSpan
	to := from + consumer.DigestSpan - 1
	rule := SameBytes
	if got.Count < want.Count {
		rule = NoSkip
	}
	h.findings.Add(rule, "%s and the witness of its feed differ in seqs %d to %d (%d events against %d)", r.Spec.Name, from, to, got.Count, want.Count)
}

// judgeEnd judges where and how a consumer stopped.
func (h *history) judgeEnd(r *consumer.Record, filter *frame.Filter, position int64) {
	rest, owed := h.events[h.indexAfter(position):], h.wantedAfter(filter, position)
	failure := cmp.Or(r.LastFailure, "its connection is open")
	switch {
	case r.Ended == consumer.FutureCursor:
		if at := h.indexAfter(position - 1); r.Frames > 0 || at < len(h.events) && h.events[at].arrived < r.Dialled-r.Clock {
			h.findings.Add(SameBytes, "%s got FutureCursor for seq %d, which had been delivered", r.Spec.Name, position)
		}
	case r.Ended == consumer.OutdatedCursor:
		if len(rest) > 0 {
			h.judgeExpiry(r, rest[0], r.EndedAt)
		}
	case r.Trimmed && r.Frames == 0 && len(rest) > 0:
		h.judgeExpiry(r, rest[len(rest)-1], r.Dialled)
	case len(h.events) > 0 && r.After > h.events[len(h.events)-1].Seq:
		h.findings.Add(NoSkip, "%s got no FutureCursor for cursor %d: %s", r.Spec.Name, r.After, failure)
	case len(owed) > 0 && (r.Spec.Until == 0 || h.events[owed[0]].Seq <= r.Spec.Until) && r.Spec.MustFinish():
		h.findings.Add(NoSkip, "%s never got seq %d, and no error: %s", r.Spec.Name, h.events[owed[0]].Seq, failure)
	}
}
