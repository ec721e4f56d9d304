package admin

import (
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// listFollowers includes the keys whose followers a new leader may not know, since they were cut off before it took office.
func listFollowers(c *web.Call) any {
	answer := wire.Followers{Followers: []wire.Follower{}}
	list, heard := web.Ask(c, control.ListFollowers, control.None{}), map[string]bool{}
	for _, f := range list.Followers {
		heard[f.Keys[len(f.Keys)-1]] = true
		answer.Followers = append(answer.Followers, wire.Follower{Keys: f.Keys, Address: f.Address, Erased: f.Erased, LeaseSeconds: (control.FollowerLease - f.Age).Seconds()})
	}
	if list.Kept >= control.FollowerLease {
		return answer
	}
	for _, key := range currentGrants(c).Of(model.KeyGrant) {
		if key.Follows && !key.Revoked && !heard[key.Name] && time.Since(key.Added) > list.Kept {
			answer.Followers = append(answer.Followers, wire.Follower{Keys: []string{key.Name}, LeaseSeconds: (control.FollowerLease - list.Kept).Seconds()})
		}
	}
	return answer
}
