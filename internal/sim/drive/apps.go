package drive

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/worker"
)

// startApps connects the applications that follow the feed from its start.
func (r *run) startApps(ctx context.Context) error {
	for i, spec := range r.Scenario.Apps {
		r.apps = append(r.apps, consumer.NewApp(spec))
		r.dismissals = append(r.dismissals, r.startCrowd(ctx, r.apps[i]))
		if !spec.Afterwards {
			go r.apps[i].Run(ctx, r.Edges, i)
		}
	}
	return nil
}

// startCrowd returns what ends an application's crowd, and reports on it.
func (r *run) startCrowd(ctx context.Context, app *consumer.App) (dismiss func()) {
	ctx, end := context.WithCancel(ctx)
	ages := make([][]time.Duration, max(app.Crowd, 0))
	var crowd errgroup.Group
	for i := range ages {
		crowd.Go(func() (err error) {
			if ages[i], err = app.Accompany(ctx, r.Edges[i%len(r.Edges)]); ctx.Err() != nil {
				err = nil
			}
			return err
		})
	}
	return func() {
		end()
		if err := crowd.Wait(); err != nil {
			r.findings.Add(check.InvalidRun, "one of the crowd of %s was cut off: %v", app.Name, err)
		} else if slices.ContainsFunc(ages, func(sample []time.Duration) bool { return len(sample) == 0 }) {
			r.findings.Add(check.NoSkip, "one of the crowd of %s got no event, and no error", app.Name)
		}
		if all := slices.Sorted(slices.Values(slices.Concat(ages...))); len(all) > 0 {
			r.say("%s: its crowd's p99 from seq to receipt is %v", app.Name, all[len(all)*99/100].Round(time.Millisecond))
		}
	}
}

// judgeApps compares each copy with the hosts' records, once it is true or has stopped changing.
func (r *run) judgeApps(ctx context.Context, in check.Input) error {
	if len(r.apps) == 0 {
		return nil
	}
	for _, dismiss := range r.dismissals {
		dismiss()
	}
	copies := check.NewCopies(in)
	for i, app := range r.apps {
		if app.Afterwards {
			go app.Run(ctx, r.survivingEdges(ctx), i)
		}
	}
	for _, app := range r.apps {
		for last, moved := int64(0), time.Now(); ; {
			verdict, err := r.judgeApp(ctx, copies, app)
			if err != nil {
				return err
			}
			if verdict.last > last {
				last, moved = verdict.last, time.Now()
			}
			if len(verdict.wrong) == 0 || time.Since(moved) > r.Scenario.Expect.Settle {
				r.noteApp(app, verdict)
				break
			}
			if err := r.letRead(ctx, app, last); err != nil {
				return err
			}
		}
	}
	return nil
}

// letRead lets an application read on for as long as messages come, since a verdict can hold it still for many seconds.
func (r *run) letRead(ctx context.Context, app *consumer.App, last int64) error {
	for began, moving := time.Now(), true; moving && time.Since(began) < r.Scenario.Expect.Settle; {
		if err := pace.Sleep(ctx, quiet); err != nil {
			return err
		}
		app.Inspect(func(copied *consumer.Copy, _ error) { last, moving = copied.Last, copied.Last > last })
	}
	return nil
}

type appVerdict struct {
	last               int64
	accounts, replaced int
	wrong, broken      []string
	failure            error
}

// judgeApp holds the application still, so that the questions and the verdict are of the same copy.
func (r *run) judgeApp(ctx context.Context, copies *check.Copies, app *consumer.App) (v appVerdict, err error) {
	app.Inspect(func(copied *consumer.Copy, lastFailure error) {
		asked := copies.Ask(copied)
		if app.Backfill {
			asked = copies.AskAll()
		}
		var answers [][]record.Holding
		answers, err = ask(ctx, r, r.parts, func(part *worker.PartClient) ([]record.Holding, error) {
			return network.FetchHoldings(ctx, part.Address, part.TLS, asked)
		})
		holdings := slices.Concat(answers...)
		v = appVerdict{last: copied.Last, accounts: len(holdings), wrong: copies.Judge(app.App, copied, holdings), broken: slices.Clone(copied.Broken), failure: lastFailure}
		for _, h := range holdings {
			if h.Since == 0 {
				v.replaced++
			}
		}
	})
	return v, err
}

func (r *run) noteApp(app *consumer.App, v appVerdict) {
	r.say("%s: compared %d accounts with their hosts, %d of them after a sync", app.Name, v.accounts, v.replaced)
	if v.accounts == 0 {
		r.findings.Add(check.InvalidRun, "no account of %s could be compared", app.Name)
	}
	for _, problem := range v.broken {
		r.findings.Add(check.SameBytes, "%s: %s", app.Name, problem)
	}
	for _, problem := range v.wrong {
		r.findings.Add(check.TrueCopy, "in %s, %s; its last failure: %v", app.Name, problem, v.failure)
	}
}
