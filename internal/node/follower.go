package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftwood.example/driftwood/internal/api"
	"driftwood.example/driftwood/internal/api/admin"
	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/followers"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/role/edge"
	"driftwood.example/driftwood/internal/role/edge/origin"
	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/memory"
)

// Follower is one process outside the cluster: an edge whose source is another relay's public port.
type Follower struct {
	ports
	origin origin.Config
	usage  *access.Book
	lock   io.Closer
	life   atomic.Pointer[life]
}

// life is an edge and its copies of the log. When those may be wrong, the follower starts over with another.
type life struct {
	origin  *origin.Origin
	control *control.Client
	gate    *access.Gate
	edge    *edge.Edge
	api     *api.Server
}

// OpenFollower claims the folder and the ports. Run must follow.
func OpenFollower(config Config, originURL, key string) (*Follower, error) {
	f := &Follower{usage: access.NewBook(access.Page{Day: model.DayOf(time.Now())})}
	f.Config = config
	_, f.consumerSlots = files.Shares().WithoutHosts().NewSlots()
	f.origin = origin.Config{Log: f.Log, Link: origin.NewLink(originURL, key, f.userAgent()), Behind: followers.NewRegister(time.Now())}
	var err error
	if f.origin.ID, f.lock, err = datadir.OpenFollower(config.Data); err != nil {
		return nil, err
	}
	if err := f.openPorts(); err != nil {
		f.closePorts()
		return nil, errors.Join(err, f.lock.Close())
	}
	f.life.Store(f.newLife())
	return f, nil
}

func (f *Follower) newLife() *life {
	l, net, metrics, config := new(life), rpc.NewLone(), f.newRegistry(), f.origin
	config.Erased = func() uint64 { return l.edge.Erased() }
	l.origin = origin.New(config)
	l.origin.Deputize(net)
	control.ReportUsage.Handle(net, f.countUsage)
	l.control = control.NewClient(net, []string{rpc.LoneAddr}, func() control.Heartbeat { return control.Heartbeat{} })
	l.gate = access.NewGate(access.Config{Control: l.control, TrustedProxies: f.TrustedProxies, MaxConsumers: f.MaxConsumers, MaxPerAddress: f.MaxPerAddress, Metrics: metrics})
	l.edge = edge.New(edge.Config{
		Net: net, Control: l.control, Gate: l.gate, Origin: l.origin, Log: f.Log, Metrics: metrics,
		ContinueExpired: f.ExpiredCursor == "continue", AlwaysDeflate: f.Deflate == "always",
		CacheBytes: memory.Shares().Edge, Dir: f.Data, DiskBytes: cmp.Or(f.MaxDisk, math.MaxInt64),
	})
	opts := prometheus.GaugeOpts{Name: "driftwood_follower_word_age_seconds", Help: "Since the origin's last word was asked for. At 300 the follower serves nothing."}
	metrics.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 { return l.origin.WordAge().Seconds() }))
	l.api = api.NewFollower(api.Config{Version: f.Version, Readiness: f.readiness, Edge: l.edge, Config: admin.Config{
		Backend: web.Backend{Control: l.control, Gate: l.gate, TrustedProxies: f.TrustedProxies}, Health: f.health, Metrics: metrics, Log: f.Log,
	}}, f.origin.Link)
	return l
}

// countUsage holds consumers to their plans by what this follower alone has served.
func (f *Follower) countUsage(_ context.Context, report *control.UsageReport) (*control.UsageReply, error) {
	now := time.Now()
	err := f.usage.Save(model.DayOf(now), func(access.Page) error { return nil })
	return f.usage.Take(report, new(model.View), now), err
}

// Run serves until ctx ends. It fails if the origin's first answer shows that the flags are wrong.
func (f *Follower) Run(ctx context.Context) error {
	ended, end := context.WithCancelCause(context.Background())
	defer end(nil)
	front := newStage(end)
	front.start(f.servePublic(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.life.Load().api.ServeHTTP(w, r) })))
	front.start(f.serveMetrics(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.life.Load().api.Monitoring().ServeHTTP(w, r) })))
	front.start(f.follow)
	f.Log.Info("listening", "addr", f.Addr(), "url", f.url(), "origin", f.origin.Link.URL)
	select {
	case <-ctx.Done():
		f.leaving.Store(true)
		f.linger()
	case <-ended.Done():
	}
	front.stop()
	f.closePorts()
	return errors.Join(context.Cause(ended), f.lock.Close())
}

func (f *Follower) follow(ctx context.Context) error {
	for first := true; ; first = false {
		l := f.life.Load()
		err := l.run(ctx, first)
		refusal, refused := errors.AsType[*origin.Refusal](err)
		switch {
		case ctx.Err() != nil:
			return nil
		case refused && first && l.control.LastHeard().IsZero():
			return fmt.Errorf("cannot follow %s: %w: %s", f.origin.Link.URL, err, refusal.Advice())
		}
		f.Log.Warn("starting over, without the copies of the log and the consumers", "cause", err)
		f.life.Store(f.newLife())
	}
}

func (l *life) run(ctx context.Context, first bool) error {
	tasks := newStage(func(error) {}) // none fails
	defer tasks.stop()
	tasks.start(func(ctx context.Context) error { l.control.Run(ctx); return nil })
	tasks.start(l.gate.Run)
	tasks.start(l.edge.Run)
	return l.origin.Run(ctx, first)
}

func (f *Follower) conditions() (c conditions) {
	l := f.life.Load()
	c.when(f.leaving.Load(), unfit, "the follower is stopping")
	if problem := l.origin.Problem(); problem != nil {
		c.check(unfit, fmt.Errorf("the follower is cut off from its origin: %w", problem))
	}
	c.check(unfit, l.edge.Health())
	halt := l.origin.Halt()
	c.when(halt != "", stalled, "the feed has stopped, because %s", halt)
	if f.Certificate != nil {
		c.say(caveat, f.Certificate.Warning())
	}
	c.say(caveat, l.edge.Warning())
	c.say(caveat, l.api.Warning())
	return c
}

func (f *Follower) health() (warning string, err error) { return f.conditions().health() }

func (f *Follower) readiness(feed bool) error {
	f.lastProbed.Store(new(time.Now()))
	return f.conditions().readiness(feed)
}
