package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/system/wait"
)

// followersWait lets a follower that is in touch hear of a redaction, and search its files.
const followersWait = 5 * time.Second

type consumersFollowers struct{ connection }

func (c *consumersFollowers) Run(ctx context.Context) error {
	all, err := c.followers(ctx)
	if err != nil {
		return err
	}
	return c.show(all, table(all, "no followers", row("KEY", "ADDRESS", "LEASE", "REDACTIONS"), func(f wire.Follower) []string {
		return row(keysOf(f), f.Address, span(f.LeaseSeconds), fmt.Sprint(f.Erased))
	})...)
}

func (c *connection) followers(ctx context.Context) ([]wire.Follower, error) {
	var answer wire.Followers
	err := c.get(ctx, "/admin/consumers/followers", url.Values{}, &answer)
	return answer.Followers, err
}

func keysOf(f wire.Follower) string {
	keys := slices.Clone(f.Keys)
	slices.Reverse(keys)
	return strings.Join(keys, " behind ")
}

// nameUnconfirmed warns of each follower that may still have what a redaction covers. It waits for none for long.
func (c *connection) nameUnconfirmed(ctx context.Context, redaction uint64) {
	for began := time.Now(); ; {
		all, err := c.followers(ctx)
		if refusal, ok := errors.AsType[*wire.Error](err); ok && refusal.Status == http.StatusNotFound { // a release that has none
			return
		}
		left := slices.DeleteFunc(all, func(f wire.Follower) bool { return f.Erased >= redaction })
		if (err != nil || len(left) > 0) && time.Since(began) < followersWait && wait.Sleep(ctx, pollEvery) {
			continue
		} else if err != nil {
			c.warn("it is not known whether all followers have confirmed: %v", err)
		}
		for _, f := range left {
			c.warn("the follower %s, at %s, has not confirmed: it may serve the events for %s more, unless it hears of this sooner",
				keysOf(f), cmp.Or(f.Address, "an unknown address"), span(f.LeaseSeconds))
		}
		return
	}
}
