package operator

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

// shownWait is zero if the node waits for nothing.
func (c *clusterConnection) shownWait(ctx context.Context) (shown wire.Wait, err error) {
	err = c.get(ctx, "/admin/cluster/wait", nil, &shown)
	return shown, err
}

// skip ends the node's wait if it has that name, or any if the name is "".
func (c *clusterConnection) skip(ctx context.Context, name string) (ended wire.Wait, err error) {
	err = c.post(ctx, "/admin/cluster/skip-recovery?"+url.Values{"wait": {name}}.Encode(), nil, &ended)
	return ended, err
}

const skipRisk = "A wait may be ended only if what it names is so. If you are wrong, events that consumers have seen can be lost."

type skipRecovery struct {
	clusterConnection
	Wait string `arg:"" optional:"" help:"The wait's name, as health shows it. No other is then ended."`
	Yes  bool   `env:"-" help:"Confirm it. Without this, the command shows the wait."`
}

func (*skipRecovery) Help() string { return skipRisk }

func (c *skipRecovery) Run(ctx context.Context) error {
	if c.Wait != "" || !c.Yes {
		shown, err := c.shownWait(ctx)
		switch {
		case c.Yes && err != nil: // a node that cannot name its wait would end any
			return err
		case !c.Yes && shown.Name != "":
			return unconfirmed(fmt.Sprintf("The wait is %q: %s. End it only if %s.", shown.Name, shown.For, shown.SkipIf))
		case !c.Yes:
			return unconfirmed(skipRisk)
		}
	}
	ended, err := c.skip(ctx, c.Wait)
	if err != nil {
		return err
	}
	text := "skipped recovery on " + c.URL
	if ended.Name != "" {
		text += fmt.Sprintf(": ended the wait %q, which was: %s", ended.Name, ended.For)
	}
	return c.show(map[string]string{"done": "skipped recovery on", "subject": c.URL, "wait": ended.Name}, row(text))
}

type admitCursors struct {
	clusterConnection
	confirmation
}

func (*admitCursors) Help() string {
	return "A cursor among the seqs that a restore has lost, or that any jump so far has passed, then gets an #info and the events after " +
		"that jump, in place of an error. Such a consumer gets events again under new seqs, and may keep some that the relay no longer has."
}

func (c *admitCursors) Run(ctx context.Context) error {
	return c.change(ctx, "/admin/cluster/admit-cursors", nil, "admitted", "the cursors from before the last jump")
}

const (
	// joinTime lets the nodes that were just started report their files, before any is given up.
	joinTime = 10 * time.Second
	// lossTime is how long a loss can take to show, and startLimit how long a restored node can take to lead.
	lossTime, startLimit = time.Minute, 5 * time.Minute
)

const finishRisk = "Every node that is left must have been started, and every other must be gone for good, " +
	"since this gives up their events, and takes the bucket from them. It also gives up what has expired there since the backup."

type finishRestore struct {
	clusterConnection
	Yes bool `env:"-" help:"Confirm it. Without this, the command shows what it would give up."`
}

func (*finishRestore) Help() string {
	return "It does what a restore still needs: skip-recovery for lost nodes, remove for lost stores, adopt-archive and skip-lost. " + finishRisk
}

func (c *finishRestore) Run(ctx context.Context) error {
	cluster, err := c.awaitLeader(ctx)
	if err != nil {
		return err
	}
	if !c.Yes {
		c.describeLosses(c.awaitSurvey(ctx, cluster))
		return unconfirmed(finishRisk)
	}
	c.meter.update("waiting for the stores to say what they have")
	wait.Sleep(ctx, joinTime)
	if err := c.dropLostStores(ctx); err != nil {
		return err
	}
	if err := c.adopt(ctx); err != nil {
		return err
	}
	if cluster, err = c.skipLosses(ctx); err != nil {
		return err
	}
	for _, problem := range cluster.Window.Problems {
		c.warn("still to be mended: %s", problem)
	}
	c.warn("consumers whose cursors were lost are refused until you run `driftwood cluster admit-cursors --yes`")
	return c.done("finished", "the restore")
}

// awaitLeader ends the waits for lost machines. Any other that lasts is its error.
func (c *finishRestore) awaitLeader(ctx context.Context) (wire.Cluster, error) {
	var last wire.Wait
	for began, since := time.Now(), time.Now(); wait.Sleep(ctx, pollEvery); {
		shown, err := c.shownWait(ctx)
		if err != nil {
			return wire.Cluster{}, err
		}
		if shown != last {
			last, since = shown, time.Now()
		}
		forLost := slices.Contains([]string{hold.LostNodes, hold.LostStores}, shown.Name)
		switch {
		case shown.For == "":
			cluster, err := c.status(ctx)
			if !isNamed(err, wire.Unavailable) {
				return cluster, err
			}
			if time.Since(began) > startLimit {
				return cluster, fmt.Errorf("the cluster does not answer: %s", c.ailment(ctx))
			}
			c.meter.update("waiting for a leader")
		case time.Since(since) < joinTime:
			c.meter.update("waiting: %s", shown.For)
		case !forLost:
			return wire.Cluster{}, errors.Join(hold.Wait(shown), errors.New("then run this command again"))
		case !c.Yes:
			c.warn("it would end the wait %q: %s", shown.Name, shown.For)
			return wire.Cluster{}, unconfirmed(finishRisk)
		default:
			if _, err := c.skip(ctx, shown.Name); err != nil {
				return wire.Cluster{}, err
			}
			c.warn("ended the wait %q: %s", shown.Name, shown.For)
			since = time.Now()
		}
	}
	return wire.Cluster{}, ctx.Err()
}

// awaitSurvey returns a status from after the bucket was listed, or else the last that it gets.
func (c *finishRestore) awaitSurvey(ctx context.Context, cluster wire.Cluster) wire.Cluster {
	for began := time.Now(); cluster.Window.Surveying && time.Since(began) < lossTime && wait.Sleep(ctx, pollEvery); {
		c.meter.update("waiting for the stores and the bucket to say what they have")
		if next, err := c.status(ctx); err == nil {
			cluster = next
		}
	}
	return cluster
}

func (c *finishRestore) describeLosses(cluster wire.Cluster) {
	for _, store := range cluster.Awaited {
		c.warn("it would give up the store %s, which has not returned, and any events that only lost stores had", store.Addr)
	}
	switch w := cluster.Window; {
	case w.LostDoubt != "":
		c.warn("it would stop, since %s", describeLoss(w))
	case w.Lost.Last > 0:
		c.warn("it would give up the lost events among %s", w.Lost)
	case w.Surveying:
		c.warn("a store or the bucket has yet to say what it has, so more may be lost")
	}
	if cluster.Window.AwaitsAdoption {
		c.warn("it would adopt the bucket, and delete there what this relay does not need")
	}
}

// dropLostStores waits for those that run, and have yet to join.
func (c *finishRestore) dropLostStores(ctx context.Context) error {
	for began := time.Now(); ctx.Err() == nil; {
		cluster, err := c.status(ctx)
		if err != nil || len(cluster.Awaited) == 0 {
			return err
		}
		store := cluster.Awaited[0]
		switch err := c.post(ctx, "/admin/cluster/remove", wire.NodeChange{Node: store.ID}, new(wire.Done)); {
		case err == nil:
			c.warn("gave up the store %s", store.Addr)
		case !isNamed(err, "Unsafe") || time.Since(began) > startLimit:
			return err
		default:
			c.meter.update("waiting for the store %s, which runs, to join", store.Addr)
			wait.Sleep(ctx, pollEvery)
		}
	}
	return ctx.Err()
}

// adopt comes once, since a relay that still runs would contest the bucket again.
func (c *finishRestore) adopt(ctx context.Context) error {
	cluster, err := c.status(ctx)
	if err != nil || !cluster.Window.AwaitsAdoption {
		return err
	}
	if err := c.post(ctx, "/admin/cluster/adopt-archive", nil, new(wire.Saving)); err != nil {
		return err
	}
	c.warn("adopted the bucket")
	return nil
}

// skipLosses returns once the window is whole, or has long shown no loss.
func (c *finishRestore) skipLosses(ctx context.Context) (wire.Cluster, error) {
	for skipped := time.Now(); wait.Sleep(ctx, pollEvery); {
		cluster, err := c.status(ctx)
		switch w := cluster.Window; {
		case isNamed(err, wire.Unavailable):
		case err != nil:
			return cluster, err
		case w.LostDoubt != "":
			return cluster, fmt.Errorf("%s; then run this command again", describeLoss(w))
		case w.Lost.Last > 0:
			if lost, err := c.giveUp(ctx, url.Values{"only": {w.Lost.Name()}, "beyondDoubt": {"true"}}); err == nil {
				c.warn("gave up the lost events among %s", lost)
				skipped = time.Now()
			} else if !isNamed(err, "Unsafe") || time.Since(skipped) > lossTime { // else the status was a moment old
				return cluster, err
			}
		case cluster.Unavailable+w.Missing+len(w.Problems) == 0 && !w.Surveying || time.Since(skipped) > lossTime:
			return cluster, nil
		default:
			c.meter.update("looking for lost events")
		}
	}
	return wire.Cluster{}, ctx.Err()
}
