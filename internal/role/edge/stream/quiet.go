package stream

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/system/wait"
)

// Stock clients ignore their progress, and resume at their last message however old that is. So the cluster keeps
// the progress for them, as spans of the log in which their filter has no message.

const (
	// A span is worth keeping once it covers this part of the retention, which bounds how many a filter has.
	quietShare = 8
	// Between these, the pause between reports is that part too.
	leastQuietPause, mostQuietPause = 100 * time.Millisecond, 30 * time.Second
	// Beyond mostDeparted between two reports a span is forgotten, which can only get a cursor refused.
	mostDeparted = 1 << 16
	// longestRewind is how far before a quiet span a cursor gets a notice in place of an error.
	longestRewind = time.Minute
)

// ReportQuiet tells the leader of the consumers' spans until ctx ends.
func (h *Hub) ReportQuiet(ctx context.Context, self model.NodeID) {
	var earlierHead model.Seq
	for pause := leastQuietPause; wait.Sleep(ctx, pause); {
		view := h.Control.View()
		if _, member := view.Node(self); !member {
			continue
		}
		long := view.Retention() / quietShare
		pause = min(max(long, leastQuietPause), mostQuietPause)
		beatReply, _ := h.Control.LastReply()
		h.reportSpans(ctx, earlierHead, beatReply.Time.Add(-long))
		h.reportVisits(ctx, beatReply.Time.Add(-long))
		earlierHead = beatReply.Bounds.Head
	}
}

// keepSpans takes those of consumers that have left, for the next report.
func (h *Hub) keepSpans(spans ...model.QuietSpan) {
	spans = slices.DeleteFunc(spans, func(s model.QuietSpan) bool { return s.From == 0 })
	h.mu.Lock()
	defer h.mu.Unlock()
	h.departed = append(h.departed, spans[:min(len(spans), mostDeparted-len(h.departed))]...)
}

func (h *Hub) takeSpans() (spans []model.QuietSpan) {
	h.mu.Lock()
	defer h.mu.Unlock()
	spans, h.departed = h.departed, nil
	return spans
}

func isLong(s model.QuietSpan, before time.Time) bool {
	return s.From > 0 && s.From < before.UnixMicro()
}

func (h *Hub) note(ctx context.Context, method rpc.Method[[]model.QuietSpan, control.None], spans []model.QuietSpan) (recorded bool) {
	if len(spans) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, mostQuietPause)
	defer cancel()
	_, err := control.Call(ctx, h.Control, method, &spans)
	if err != nil {
		h.Log.Debug("quiet filters were not recorded", "error", err)
	}
	return err == nil
}

// reportVisits sends the spans that have ended, and begin before a time.
func (h *Hub) reportVisits(ctx context.Context, before time.Time) {
	ended := slices.DeleteFunc(h.takeSpans(), func(s model.QuietSpan) bool { return !isLong(s, before) })
	if !h.note(ctx, control.NoteVisits, ended) {
		h.keepSpans(ended...)
	}
}

// reportSpans sends the spans that have grown, begin before a time and reach a seq.
func (h *Hub) reportSpans(ctx context.Context, reaching model.Seq, before time.Time) {
	var spans []model.QuietSpan
	var owners []*Consumer
	for _, c := range h.streaming() {
		if s := c.quietSpan(); isLong(s, before) && s.Through >= reaching && s != c.reportedSpan {
			spans, owners = append(spans, s), append(owners, c)
		}
	}
	if !h.note(ctx, control.NoteQuiet, spans) {
		return
	}
	for i, c := range owners {
		c.reportedSpan = spans[i]
	}
}

// quietSpan reads the position first, and the stream stores it last. So a span that is read while it changes can only be too short.
func (c *Consumer) quietSpan() model.QuietSpan {
	through, _ := c.reached()
	filter := c.shown.Load().filter.ID(c.Form.V2, c.Shard)
	return model.QuietSpan{Filter: filter, From: c.quietFrom.Load(), Through: through}
}

// passQuiet takes an expired time cursor past all that has expired, if its filter is known to want none of that.
func (c *Consumer) passQuiet(ctx context.Context, bounds control.Bounds) (after model.Seq, expired bool, err error) {
	through, err := c.quietThrough(ctx, c.Cursor.Value)
	if err != nil {
		return 0, false, err
	}
	return min(max(through, bounds.Trimmed), bounds.Head), through < bounds.Trimmed, nil
}

// rewoundBeforeQuiet reports a filter's expired time cursor that lies just before a span which passQuiet would take.
// Some clients of the first version resume a few seconds before their last message, and retry a refused cursor for ever.
func (c *Consumer) rewoundBeforeQuiet(ctx context.Context, bounds control.Bounds) (bool, error) {
	if c.Cursor.Kind != admit.FromTime || !c.Form.Records || c.Form.V2 || c.messages.Filter.WantsAll() {
		return false, nil
	}
	through, err := c.quietThrough(ctx, min(c.Cursor.Value+longestRewind.Microseconds(), bounds.TrimmedMicros))
	return through >= bounds.Trimmed, err
}

// quietThrough is the seq up to which the consumer's filter is known to have had no message since a time, or 0.
func (c *Consumer) quietThrough(ctx context.Context, micros int64) (model.Seq, error) {
	if !c.Form.Records || c.RequireHello {
		return 0, nil
	}
	asked := model.QuietSpan{Filter: c.messages.Filter.ID(c.Form.V2, c.Shard), From: micros}
	through, err := control.Call(ctx, c.hub.Control, control.QuietThrough, &asked)
	if err != nil {
		return 0, unreadable(ctx, err)
	}
	return *through, nil
}
