package admin

import (
	"context"
	"encoding/json"
	"net/http"
)

const amplePlan = "ample"

// SetAmplePlan makes a plan that sets every quota, so high that no consumer reaches one.
func (n Node) SetAmplePlan(ctx context.Context) error {
	body, err := json.Marshal(map[string]any{
		"name": amplePlan, "connections": 10, "bytesPerSecond": int64(1e10), "replaySeconds": int64(1e6), "historyBytesPerDay": int64(1e15), "bucketRequestsPerDay": int64(1e9),
	})
	if err == nil {
		_, err = n.call(ctx, crawlTimeout, http.MethodPost, "/admin/plans/set", body)
	}
	return err
}

// AddAmpleKey returns the secret of a new key with that plan.
func (n Node) AddAmpleKey(ctx context.Context, name string) (string, error) {
	body, err := json.Marshal(map[string]string{"name": name, "plan": amplePlan})
	if err == nil {
		body, err = n.call(ctx, crawlTimeout, http.MethodPost, "/admin/keys/add", body)
	}
	var added struct{ Key string }
	if err == nil {
		err = json.Unmarshal(body, &added)
	}
	return added.Key, err
}
