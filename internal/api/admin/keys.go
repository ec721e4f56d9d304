package admin

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// keyPrefix lets a scanner of secrets find a key that has leaked.
	keyPrefix = "dwk_"
	// No sum of quotas or times overflows below these.
	mostQuota, mostReplay = 1 << 53, 10 * 365 * 24 * 60 * 60
)

var grantNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._@-]{0,63}$`)

func grantName(c *web.Call, kind model.GrantKind, name string) model.GrantName {
	c.Require(grantNamePattern.MatchString(name), "%.80q cannot name a %s: use up to 64 letters, digits and . _ @ -, with a letter or a digit first", name, kind)
	return model.GrantName{Kind: kind, Name: name}
}

// requireDistinct refuses a slip of the case, by which a change would seem to succeed and have no effect.
func requireDistinct(c *web.Call, name model.GrantName) {
	c.Require(name.Name == model.Anonymous || !strings.EqualFold(name.Name, model.Anonymous), "%s differs only by case from anonymous, which stands for all who have no key", name.Name)
	alike := slices.DeleteFunc(currentGrants(c).Of(name.Kind), func(g model.Grant) bool { return g.Revoked || !strings.EqualFold(g.Name, name.Name) })
	if len(alike) > 0 {
		c.Require(slices.ContainsFunc(alike, func(g model.Grant) bool { return g.Name == name.Name }), "%s differs only by case from the %s", name.Name, alike[0].GrantName)
	}
}

// currentGrants includes every change that has been confirmed.
func currentGrants(c *web.Call) *model.Grants {
	list := web.Ask(c, control.ListGrants, control.None{})
	return model.NewGrants(list.Version, list.Grants)
}

// changeGrant returns once the nodes have had a heartbeat, so that a script can go on to use a key.
func changeGrant[Q any](c *web.Call, method rpc.Method[Q, control.None], change Q) wire.Saving {
	web.Ask(c, method, change)
	if c.OK() {
		wait.Sleep(c.Context(), control.HeartbeatInterval*3/2)
	}
	return saving(c)
}

func (a *api) revoke(kind model.GrantKind) func(*web.Call) any {
	return func(c *web.Call) any {
		name := grantName(c, kind, web.Body[struct{ Name string }](c).Name)
		a.record(c, name.String())
		return wire.Done{Success: done.Success, Saving: changeGrant(c, control.RevokeGrant, name)}
	}
}

func (a *api) setPlan(c *web.Call) any {
	plan := web.StrictBody[wire.Plan](c)
	var details []any
	check := func(name string, quota *int64, least, most int64) {
		if quota != nil {
			c.Require(*quota == wire.NoQuota || least <= *quota && *quota <= most, "the %s must be from %d to %d, or unlimited, which is -1", name, least, most)
			details = append(details, strings.Fields(name)[0], *quota)
		}
	}
	check("connections", plan.Connections, 0, mostQuota)
	check("rate", plan.Rate, 1, mostQuota)
	check("replay in seconds", plan.Replay, 0, mostReplay)
	check("history", plan.History, 0, mostQuota)
	check("bucket requests", plan.BucketRequests, 0, mostQuota)
	check("total bucket requests", plan.TotalBucketRequests, 0, mostQuota)
	c.Require(plan.TotalBucketRequests == nil || plan.Name == model.Anonymous, "only the plan anonymous has a total of bucket requests")
	grant := model.Grant{GrantName: grantName(c, model.PlanGrant, plan.Name), Quotas: model.Quotas(plan.Quotas)}
	requireDistinct(c, grant.GrantName)
	a.record(c, grant.String(), details...)
	return wire.Done{Success: done.Success, Saving: changeGrant(c, control.SetGrant, grant)}
}

func listPlans(c *web.Call) any {
	grants, keys := currentGrants(c), map[string]int{}
	for _, key := range grants.Of(model.KeyGrant) {
		if !key.Revoked {
			keys[key.Plan]++
		}
	}
	names := []string{model.Anonymous}
	for _, plan := range grants.Of(model.PlanGrant) {
		if !plan.Revoked && plan.Name != model.Anonymous {
			names = append(names, plan.Name)
		}
	}
	return wire.List(names, func(name string) wire.Plan {
		return wire.Plan{Name: name, Quotas: wire.Quotas(grants.Quotas(name)), Keys: keys[name]}
	})
}

func (a *api) addKey(c *web.Call) any {
	key := web.StrictBody[wire.Key](c)
	c.Require(key.Name != model.Anonymous, "the name anonymous stands for all who have no key")
	c.Require(!strings.EqualFold(key.Plan, model.Anonymous), "the plan anonymous is for those who have no key")
	secret, hash := model.NewSecret(keyPrefix)
	grant := model.Grant{GrantName: grantName(c, model.KeyGrant, key.Name), Hash: hash, Plan: key.Plan, Follows: key.Follow}
	requireDistinct(c, grant.GrantName)
	a.record(c, grant.String(), "plan", key.Plan, "follow", key.Follow)
	return wire.AddedKey{Name: key.Name, Secret: secret, Saving: changeGrant(c, control.SetGrant, grant)}
}

// listLimit is by default enough for every key, and for anonymous.
func listLimit(c *web.Call) int {
	return c.Number("limit", control.MaxGrants+1, 1, control.MaxGrants+1)
}

func listKeys(c *web.Call) any {
	search := c.Query("search")
	keys := slices.DeleteFunc(currentGrants(c).Of(model.KeyGrant), func(g model.Grant) bool { return !strings.Contains(g.Name, search) })
	return wire.List(keys[:min(len(keys), listLimit(c))], func(g model.Grant) wire.Key {
		return wire.Key{Name: g.Name, Plan: g.Plan, Follow: g.Follows, Added: g.Added, Revoked: g.Revoked}
	})
}

// listUsage begins so many days ago and goes back, with the keys of each day by their bytes.
func listUsage(c *web.Call) any {
	ago, search := c.Number("ago", 0, 0, model.UsageDays-1), c.Query("search")
	days, limit := c.Number("days", 1, 1, model.UsageDays-ago), listLimit(c)
	if c.OK() && !c.AwaitLeader() {
		c.Check(web.ErrNoLeader)
	}
	beatReply, _ := c.Control.LastReply()
	today, all := model.DayOf(cmp.Or(beatReply.Time, time.Now())), []wire.Usage{}
	for i := ago; i < ago+days && len(all) < limit; i++ {
		day, first := today-model.Day(i), len(all)
		for key, u := range *web.Ask(c, control.GetUsage, day) {
			if strings.Contains(key, search) {
				all = append(all, wire.Usage{
					Day: day.Start().Format(time.DateOnly), Key: key, LiveBytes: u[model.LiveBytes], ReplayBytes: u[model.ReplayBytes],
					BackfillBytes: u[model.BackfillBytes], QueryBytes: u[model.QueryBytes], BucketRequests: u[model.BucketRequests],
				})
			}
		}
		slices.SortFunc(all[first:], func(a, b wire.Usage) int { return cmp.Or(cmp.Compare(b.Bytes(), a.Bytes()), cmp.Compare(a.Key, b.Key)) })
	}
	return all[:min(len(all), limit)]
}
