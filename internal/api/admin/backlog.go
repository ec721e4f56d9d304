package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/stream"
)

const (
	// These leave the call its answer within the 30 s that clients wait. A search that is too slow leaves time for a live event.
	searchTime, listenTime, trialTime = 18 * time.Second, 5 * time.Second, 4 * time.Second
	oldestTime                        = time.Second
	// A host has answerTime to say something about a cursor, and is then read for replayTime.
	answerTime, replayTime = 3 * time.Second, 150 * time.Millisecond
)

func (a *api) dropBacklog(c *web.Call) any {
	name := c.Hostname(c.Query("host"))
	host := web.Ask(c, control.GetHost, name)
	var through backlogEnd
	if c.Query("through") == "" {
		through = findEnd(c, host)
	} else {
		through.StreamPosition = givenEnd(c, host)
	}
	a.record(c, fmt.Sprintf("%s through %d", name, through.Cursor))
	drop(c, host, through, c.Query("through") == "")
	answer := done
	answer.DroppedThrough, answer.Saving = &through.Cursor, saving(c)
	return answer
}

// isDropping reports a host whose events are dropped until its ban is lifted.
func isDropping(host *model.Host, dropping []string) bool {
	return host.Banned && !host.AddedByBan && (host.Position.Dropped() || slices.Contains(dropping, host.Name))
}

// placeBeforeUnban drops the backlog that a takedown has left, and returns the seq. It is nil if there is none to drop.
func placeBeforeUnban(c *web.Call, name string) *int64 {
	host := c.FindHost(name)
	if host == nil || !isDropping(&host.Host, policy(c).Dropping) {
		return nil
	}
	through := findEnd(c, host)
	drop(c, host, through, true)
	return &through.Cursor
}

func drop(c *web.Call, host *control.HostInfo, through backlogEnd, soFar bool) {
	if !c.OK() {
		return
	}
	oldest, last := eventAfter(c, host.Name, 0, through.Cursor), host.Landmarks.Marks.LastRead(host.Position)
	shown := oldest
	if 0 < oldest.Seq && oldest.Seq < last.Seq && last.Seq < through.Cursor && last.Digest != 0 {
		shown = eventAfter(c, host.Name, last.Seq-1, through.Cursor)
	}
	web.Ask(c, control.DropThrough, control.Drop{
		Host: host.Name, From: host.Position, Through: through.Cursor, Digest: through.Digest, Micros: through.micros, SoFar: soFar,
		Oldest: oldest, Reset: shown.Seq == last.Seq && last.Digest != 0 && shown != last,
	})
}

// eventAfter tells the host's stream from another without a look at the backlog. A host that does not answer gives none.
func eventAfter(c *web.Call, host string, cursor, through int64) (first model.Mark) {
	ctx, cancel := context.WithTimeout(c.Context(), oldestTime)
	defer cancel()
	_ = c.Outbound.Glance(ctx, host, cursor, outbound.Look{First: oldestTime, Then: oldestTime, Grow: outbound.Allocate}, func(ev *event.Event) bool {
		if cursor < ev.Seq && ev.Seq <= through {
			first = stream.MarkOf(ev)
		}
		return ev.Seq <= cursor
	})
	return first
}

// backlogEnd has the time on the newest event that the host has shown, or 0.
type backlogEnd struct {
	model.StreamPosition
	micros int64
}

// findEnd fails the call unless the host shows where its backlog ends.
func findEnd(c *web.Call, host *control.HostInfo) backlogEnd {
	if !c.OK() {
		return backlogEnd{}
	}
	ctx, cancel := context.WithTimeout(c.Context(), searchTime+listenTime)
	defer cancel()
	began := time.Now()
	end := stream.End{Known: host.Position.Cursor}
	look := outbound.Look{First: answerTime, Then: replayTime, Grow: outbound.Allocate}
	why := "it sends no new event, and does not say where its stream ends"
	for cursor, more := end.Next(); more && ctx.Err() == nil; cursor, more = end.Next() {
		if err := c.Outbound.Glance(ctx, host.Name, cursor, look, end.Frame); err != nil && ctx.Err() == nil {
			why = outbound.Printable(err.Error())
			end.GiveUp()
		} else if time.Since(began) > searchTime {
			end.GiveUp()
		}
	}
	if through, found := end.Found(); found {
		tryEnd(c, host, through.Cursor)
		return backlogEnd{through, end.Micros}
	}
	shown := lastShown(ctx, c, host.Name, end.Seen.Cursor)
	c.Check(web.Errorf(http.StatusConflict, wire.NoEndFound, "nothing was changed, since the newest seq of %s was not found: %s. The highest that is known is %d. "+
		"To drop what it has sent up to there, and relay anything later, run `driftwood hosts drop-backlog %[1]s --through %[3]d --yes`. A takedown can then be lifted",
		host.Name, why, max(shown, host.Position.Cursor, host.Claimed.Cursor)))
	return backlogEnd{}
}

// lastShown reads a replay until it pauses, or the time is up.
func lastShown(ctx context.Context, c *web.Call, host string, seq int64) int64 {
	for before := int64(model.Live); seq > before && ctx.Err() == nil; {
		before = seq
		_ = c.Outbound.Glance(ctx, host, seq, outbound.Look{First: time.Second, Then: time.Second, Grow: outbound.Allocate}, func(ev *event.Event) bool {
			seq = max(seq, ev.Seq)
			return true
		}) // what it has shown so far will do
	}
	return seq
}

func givenEnd(c *web.Call, host *control.HostInfo) model.StreamPosition {
	through, err := strconv.ParseInt(c.Query("through"), 10, 64)
	c.Require(err == nil && through >= 0, "through must be a seq of the host's: a whole number, from 0 on")
	c.Require(through >= host.Position.Cursor, "%s has been read through seq %d already", host.Name, host.Position.Cursor)
	if c.OK() {
		tryEnd(c, host, through)
	}
	return model.StreamPosition{Cursor: through}
}

// tryEnd refuses a seq at which the host would be read from its oldest event. A host that cannot be asked passes.
func tryEnd(c *web.Call, host *control.HostInfo, through int64) {
	ctx, cancel := context.WithTimeout(c.Context(), trialTime)
	defer cancel()
	_ = c.Outbound.Glance(ctx, host.Name, through, outbound.Look{First: time.Second, Grow: outbound.Allocate}, func(ev *event.Event) bool {
		c.Require(ev.Name != "FutureCursor", "%s says that it has no seq %d yet", host.Name, through)
		c.Require(ev.Seq <= 0 || ev.Seq >= through, "nothing was changed, since %s answers cursor %d with seq %d, and so would send its backlog anyway. "+
			"To lift a takedown and relay that backlog, first run `driftwood hosts drop-backlog %[1]s --through 0 --yes`", host.Name, through, ev.Seq)
		return false
	})
}
