package admin

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// maxRequest is how much of a request's path and query the audit keeps.
	maxRequest = 500
	// An answer waits for so long for its act to be stored. A node with no leader looks for one as often.
	actWait      = time.Second
	cursorLayout = "%d-%x"
)

// record names the change that a route is about to make, so that the leader commits the two together.
// Details are names and values, in turn.
func (a *api) record(c *web.Call, subject string, details ...any) {
	c.Act = &model.Act{
		ActID: model.ActID{Micros: a.Control.Now().UnixMicro(), Random: rand.Uint64()},
		Actor: actorOf(c).name, From: access.ClientAddress(c.Request, a.TrustedProxies).String(),
		Request: withoutReason(c.URL), Subject: subject, Reason: c.Query("reason"),
		Details: wire.List(details, func(detail any) string { return fmt.Sprint(detail) }),
	}
}

func withoutReason(u *url.URL) string {
	query := u.Query()
	query.Del("reason")
	request := (&url.URL{Path: u.Path, RawQuery: query.Encode()}).String()
	return request[:min(len(request), maxRequest)] // it is ASCII
}

// audited leaves a trail of the change that a route has recorded, if it has made it.
func (a *api) audited(route func(*web.Call) any) func(*web.Call) any {
	return func(c *web.Call) any {
		if reason := c.Query("reason"); len(reason) > wire.MaxReason || !utf8.ValidString(reason) {
			return web.Invalid("a reason must be UTF-8, and at most %d bytes long", wire.MaxReason)
		}
		answer := route(c)
		if _, failed := answer.(error); !failed && c.OK() && c.Act != nil {
			a.logAct(c.Context(), c.Act)
			a.store(c.Context(), c.Act)
		}
		return answer
	}
}

// logAct goes straight to the handler, so that no --log-level hides it.
func (a *api) logAct(ctx context.Context, act *model.Act) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "an operator made a change", 0)
	line.Add("request", act.Request, "subject", act.Subject, "from", act.From)
	for detail := range slices.Chunk(act.Details, 2) {
		line.Add(detail[0], detail[1])
	}
	line.Add("actor", act.Actor, "reason", act.Reason)
	_ = a.Log.Handler().Handle(ctx, line) // the log counts the lines that it drops
}

// store is for a change that no command of the leader's has carried, such as a disconnect, or the end of a wait before there is a leader.
func (a *api) store(ctx context.Context, act *model.Act) {
	ctx, cancel := context.WithTimeout(ctx, actWait)
	defer cancel()
	if !a.tryToStore(ctx, act) {
		a.lateActs.Put(*act)
	}
}

func (a *api) tryToStore(ctx context.Context, act *model.Act) (settled bool) {
	if reply, led := a.Control.LastReply(); !led || reply.Starting != "" {
		return false
	}
	_, err := control.CallOrGiveUp(ctx, a.Control, control.RecordAct, act)
	return err == nil
}

func (a *api) storeLateActs(ctx context.Context) {
	for ctx.Err() == nil {
		for _, act := range a.lateActs.Wait(ctx) {
			for !a.tryToStore(ctx, &act) && wait.Sleep(ctx, actWait) {
				continue
			}
		}
	}
}

func audit(c *web.Call) any {
	query := control.ActQuery{Actor: c.Query("actor"), Subject: strings.TrimSpace(c.Query("subject")), Limit: c.Number("limit", 100, 1, control.MaxPage)}
	if text := c.Query("since"); text != "" {
		since, err := time.Parse(time.RFC3339, text)
		c.Require(err == nil, "since must be a time such as 2027-01-10T12:00:00Z")
		query.SinceMicros = since.UnixMicro()
	}
	if text := c.Query("cursor"); text != "" {
		_, err := fmt.Sscanf(text, cursorLayout, &query.Before.Micros, &query.Before.Random)
		c.Require(err == nil && query.Before.Micros > 0, "cursor must be that of an earlier page")
	}
	page := web.Ask(c, control.ListActs, query)
	answer := wire.Audit{Acts: wire.List(page.Acts, describeAct)}
	if page.Next != (model.ActID{}) {
		answer.Cursor = fmt.Sprintf(cursorLayout, page.Next.Micros, page.Next.Random)
	}
	return answer
}

func describeAct(act model.Act) wire.Act {
	details := map[string]string{}
	for detail := range slices.Chunk(act.Details, 2) {
		details[detail[0]] = detail[1]
	}
	return wire.Act{At: time.UnixMicro(act.Micros).UTC(), Actor: act.Actor, From: act.From, Request: act.Request, Subject: act.Subject, Details: details, Reason: act.Reason}
}
