package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/bytesize"
)

type planCommands struct {
	List   plansList `cmd:"" default:"withargs" help:"List the plans."`
	Set    plansSet  `cmd:"" help:"Make a plan, or change the quotas that are given. Each also takes 'unlimited'."`
	Remove someNames `cmd:"" route:"/admin/plans/remove" field:"name" done:"removed the plan" help:"Remove plans that no key has. The plan anonymous goes back to its defaults."`
}

type keyCommands struct {
	List   keysList  `cmd:"" default:"withargs" help:"List the keys, without their secrets."`
	Add    keysAdd   `cmd:"" help:"Make a key, and print it. It cannot be shown again."`
	Revoke someNames `cmd:"" route:"/admin/keys/revoke" field:"name" done:"revoked" help:"Refuse keys, and close their connections, on every node."`
}

type someNames struct {
	connection
	Names []string `arg:"" name:"name"`
}

func (c *someNames) Run(ctx context.Context, app *kong.Context) error {
	return c.changeEach(ctx, app, c.Names...)
}

type plansSet struct {
	connection
	Name                string `arg:"" help:"The plan. 'anonymous' applies to each address that has no key."`
	Connections         string `env:"-" placeholder:"N" help:"Connections to the feeds. With 0, the plan anonymous refuses everything."`
	Rate                string `env:"-" placeholder:"SIZE/s" help:"Live bytes a second, such as 1MB/s."`
	Replay              string `env:"-" placeholder:"DURATION" help:"How far back a replay may begin, such as 1h."`
	History             string `env:"-" placeholder:"SIZE/day" help:"Bytes of replays, backfills and queries a day, such as 5GB/day."`
	BucketRequests      string `env:"-" placeholder:"N" help:"Reads of the bucket a day."`
	TotalBucketRequests string `env:"-" placeholder:"N" help:"For the plan anonymous: those of all addresses together."`
}

func (c *plansSet) Run(ctx context.Context) (err error) {
	read := func(flag, text, unit, example string, parse func(string) (int64, error)) *int64 {
		switch text {
		case "":
			return nil
		case "unlimited":
			return new(int64(wire.NoQuota))
		}
		quota, bad := parse(strings.TrimSuffix(text, unit))
		if bad != nil || quota < 0 {
			err = cmp.Or(err, fmt.Errorf("--%s must be like %s, or unlimited, but is %.40q", flag, example, text))
		}
		return &quota
	}
	plan := wire.Plan{Name: c.Name, Quotas: wire.Quotas{
		Connections:         read("connections", c.Connections, "", "10", parseCount),
		Rate:                read("rate", c.Rate, "/s", "1MB/s", parseRate),
		Replay:              read("replay", c.Replay, "", "1h", parseSeconds),
		History:             read("history", c.History, "/day", "5GB/day", bytesize.Parse),
		BucketRequests:      read("bucket-requests", c.BucketRequests, "/day", "100000", parseCount),
		TotalBucketRequests: read("total-bucket-requests", c.TotalBucketRequests, "/day", "100000", parseCount),
	}}
	if err != nil {
		return err
	}
	return c.change(ctx, "/admin/plans/set", plan, "set the plan", c.Name)
}

func parseCount(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) }

var inBits = regexp.MustCompile(`[KMGT]i?b$`)

// parseRate refuses the unit in which links are sold, which would allow eight times as much.
func parseRate(text string) (int64, error) {
	if inBits.MatchString(text) {
		return 0, errors.New("it is in bytes, and not in bits")
	}
	return bytesize.Parse(text)
}

func parseSeconds(text string) (int64, error) {
	d, err := time.ParseDuration(text)
	return int64(d / time.Second), err
}

type plansList struct{ connection }

func (c *plansList) Run(ctx context.Context) error {
	var plans []wire.Plan
	if err := c.get(ctx, "/admin/plans", nil, &plans); err != nil {
		return err
	}
	heading := row("PLAN", "KEYS", "CONNECTIONS", "RATE", "REPLAY", "HISTORY", "BUCKET REQUESTS", "OF ALL TOGETHER")
	return c.show(plans, table(plans, "", heading, func(p wire.Plan) []string {
		return row(p.Name, count(p.Keys), quotaText(p.Connections, count, ""), quotaText(p.Rate, size, "/s"),
			quotaText(p.Replay, func(seconds int64) string { return span(float64(seconds)) }, ""), quotaText(p.History, size, "/day"),
			quotaText(p.BucketRequests, count, "/day"), quotaText(p.TotalBucketRequests, count, "/day"))
	})...)
}

func quotaText(quota *int64, format func(int64) string, unit string) string {
	switch {
	case quota == nil:
		return ""
	case *quota == wire.NoQuota:
		return "unlimited"
	}
	return format(*quota) + unit
}

type keysAdd struct {
	connection
	Name   string `arg:"" help:"Whose key it is."`
	Plan   string `env:"-" placeholder:"PLAN" help:"Its quotas. Default: none."`
	Follow bool   `env:"-" help:"Allow following, and nothing else."`
}

// Run prints nothing but the key, so that it can go to a file.
func (c *keysAdd) Run(ctx context.Context) error {
	var added wire.AddedKey
	if err := c.post(ctx, "/admin/keys/add", wire.Key{Name: c.Name, Plan: c.Plan, Follow: c.Follow}, &added); err != nil {
		return err
	}
	return c.show(added, row(added.Secret))
}

type keysList struct{ connection }

func (c *keysList) Run(ctx context.Context) error {
	var keys []wire.Key
	if err := c.get(ctx, "/admin/keys", nil, &keys); err != nil {
		return err
	}
	return c.show(keys, table(keys, "no keys", row("KEY", "PLAN", "ADDED", "ALLOWS"), func(k wire.Key) []string {
		return row(k.Name, k.Plan, when(k.Added), allows(k))
	})...)
}

func allows(k wire.Key) string {
	switch {
	case k.Revoked:
		return "nothing: revoked"
	case k.Follow:
		return "following"
	}
	return "consuming"
}

type usageCommand struct {
	connection
	Since  time.Duration `env:"-" default:"168h" help:"Begin with the day, in UTC, of so long ago."`
	Search string        `env:"-" placeholder:"TEXT" help:"Only keys with this in their name."`
	By     string        `env:"-" enum:"day,key" default:"day" help:"A row for each day of a key, or one for each key."`
}

func (c *usageCommand) Run(ctx context.Context) error {
	if c.Since < 0 {
		return fmt.Errorf("--since must not be negative, but is %s", c.Since)
	}
	all, now := []wire.Usage{}, time.Now()
	for ago := range min(model.DayOf(now)-model.DayOf(now.Add(-c.Since))+1, model.UsageDays) {
		var day []wire.Usage
		if err := c.get(ctx, "/admin/usage", url.Values{"ago": {fmt.Sprint(ago)}, "search": {c.Search}}, &day); err != nil {
			return err
		}
		all = append(all, day...)
	}
	if c.By == "key" {
		all = sumByKey(all)
	}
	return c.show(all, table(all, "no usage", row("DAY", "KEY", "LIVE", "REPLAYS", "BACKFILLS", "QUERIES", "BUCKET REQUESTS"), func(u wire.Usage) []string {
		return row(u.Day, u.Key, size(u.LiveBytes), size(u.ReplayBytes), size(u.BackfillBytes), size(u.QueryBytes), count(u.BucketRequests))
	})...)
}

func sumByKey(days []wire.Usage) []wire.Usage {
	sums := map[string]wire.Usage{}
	for _, u := range days {
		s := sums[u.Key]
		sums[u.Key] = wire.Usage{
			Key: u.Key, LiveBytes: s.LiveBytes + u.LiveBytes, ReplayBytes: s.ReplayBytes + u.ReplayBytes, BackfillBytes: s.BackfillBytes + u.BackfillBytes,
			QueryBytes: s.QueryBytes + u.QueryBytes, BucketRequests: s.BucketRequests + u.BucketRequests,
		}
	}
	keys := slices.AppendSeq([]wire.Usage{}, maps.Values(sums))
	slices.SortFunc(keys, func(a, b wire.Usage) int { return cmp.Or(cmp.Compare(b.Bytes(), a.Bytes()), cmp.Compare(a.Key, b.Key)) })
	return keys
}
