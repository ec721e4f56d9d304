// Package origin is what a follower's edge has in place of a cluster. It is the edge's source of the log, and
// it answers the edge's calls to a leader, within the process, from the origin's last word.
package origin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/followers"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/follow"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// wordInterval lets a ban, a revoked key or a redaction act within a second.
	wordInterval = 250 * time.Millisecond
	// trialTime lets a new key reach the last follower of a chain.
	trialTime = 2 * time.Second
)

var (
	errNoWord = errors.New("the origin has not answered yet")
	errNoFeed = errors.New("the origin's live feed does not come")
)

// Config describes a follower to its origin.
type Config struct {
	Link *Link
	Log  *slog.Logger
	ID   uint64
	// Erased is how many redactions have left nothing in the edge's files.
	Erased func() uint64
	// Behind are the followers of this one. They keep their leases when it starts over.
	Behind *followers.Register
}

// Origin serves one edge, for as long as its copies hold. It is safe for concurrent use.
type Origin struct {
	Config
	urge, searching chan struct{}
	warnings        rate.Sometimes
	times           times

	mu        sync.Mutex
	knowledge knowledge
	view      *model.View
	grants    *control.GrantList
	failure   error // of the last round
	next      *round
}

// round is a request for a word. It has its outcome once done is closed.
type round struct {
	done chan struct{}
	err  error
}

// New returns an Origin, which needs Run.
func New(config Config) *Origin {
	return &Origin{
		Config: config, urge: make(chan struct{}, 1), searching: make(chan struct{}, maxSearches), failure: errNoWord, next: &round{done: make(chan struct{})},
		warnings: rate.Sometimes{Interval: 30 * time.Second}, view: new(model.View), grants: new(control.GrantList),
	}
}

// Run asks for the origin's word until ctx ends, or the edge must drop its copies: after ErrJumped, ErrLapsed or a Refusal of the key that had a word.
// A trial also ends at a Refusal that lasts, until there has been a word.
func (o *Origin) Run(ctx context.Context, trial bool) error {
	ctx, end := context.WithCancelCause(ctx)
	var asking sync.WaitGroup
	asking.Go(func() { end(o.keepAsking(ctx, trial)) })
	for wait.Tick(ctx, control.HeartbeatInterval) { // a round that hangs must not prolong the lease
		if s := o.now(); s.check(time.Now()) != nil {
			end(ErrLapsed)
		}
	}
	asking.Wait()
	o.next.err = context.Cause(ctx) // no other round follows
	close(o.next.done)
	return context.Cause(ctx)
}

func (o *Origin) keepAsking(ctx context.Context, trial bool) error {
	for began := time.Now(); ; {
		o.mu.Lock()
		r := o.next
		o.next = &round{done: make(chan struct{})}
		o.mu.Unlock()
		due := time.After(wordInterval)
		r.err = o.renew(ctx)
		o.mu.Lock()
		o.failure = r.err
		o.mu.Unlock()
		close(r.done)
		urge := o.urge
		switch refusal, refused := errors.AsType[*Refusal](r.err); {
		case r.err == nil:
			trial = false
		case errors.Is(r.err, ErrJumped), errors.Is(r.err, ErrLapsed), ctx.Err() != nil,
			refused && refusal.ofKey() && o.now().word != nil, refused && refusal.lasts() && trial && time.Since(began) > trialTime:
			return r.err
		default:
			o.warnings.Do(func() { o.Log.Warn("the origin gives no word", "error", r.err) })
			urge = nil
		}
		select {
		case <-due:
		case <-urge:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (o *Origin) renew(ctx context.Context) error {
	asked, before := time.Now(), o.now()
	report := follow.Report{Followers: append([]control.Follower{{ID: o.ID, Erased: o.Erased()}}, o.Behind.List(asked).Followers...)}
	if before.word != nil {
		report.History = before.word.History
	}
	word, err := ask(ctx, o.Link, follow.AskWord, report, patience)
	if err != nil {
		return err
	}
	grants := o.grants // only this goroutine changes them
	if word.Grants != grants.Version {
		if grants, err = ask(ctx, o.Link, follow.Grants, control.None{}, patience); err != nil {
			return err
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.knowledge.take(word, before.head(), asked, time.Now()); err != nil {
		o.knowledge.word, o.knowledge.answered = nil, time.Time{}
		return err
	}
	if o.view.Version == 0 || grants != o.grants || !slices.Equal(word.Bans, o.view.BannedConsumers) {
		o.view = &model.View{Version: o.view.Version + 1, ClusterVersion: model.NewestVersion, BannedConsumers: word.Bans, Grants: grants.Version}
	}
	o.grants = grants
	return nil
}

func (o *Origin) now() knowledge {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.knowledge
}

// held returns what is known, unless no word holds.
func (o *Origin) held() (knowledge, error) {
	s := o.now()
	if s.word == nil {
		return s, errNoWord
	}
	return s, s.check(time.Now())
}

// Problem says why the follower is not in touch with its origin, or is nil.
func (o *Origin) Problem() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch now := time.Now(); {
	case o.knowledge.lacksWord(now):
		return cmp.Or(o.failure, errSilent)
	case o.knowledge.lacksFeed(now):
		return errNoFeed
	}
	return nil
}

// WordAge is how much of the lease is spent, or all of it before the first word.
func (o *Origin) WordAge() time.Duration {
	return min(time.Since(o.now().asked), control.FollowerLease)
}

// CutOff implements edge.Origin.
func (o *Origin) CutOff() bool { s := o.now(); return s.lacksFeed(time.Now()) }

// Halt implements edge.Origin.
func (o *Origin) Halt() string {
	s := o.now()
	if s.word == nil || s.lacksFeed(time.Now()) {
		return "this follower is cut off from its origin"
	}
	return s.word.Halt
}
