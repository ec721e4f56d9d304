package operator

import (
	"context"
	"encoding/json"
	"net/http"
	"os"

	"driftwood.example/driftwood/internal/api/wire"
)

type connection struct {
	URL string `default:"http://127.0.0.1:2470" help:"The public address of any node."`
}

func (c *connection) call(ctx context.Context, method, path string) error {
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, nil)
	if err != nil {
		return err
	}
	request.SetBasicAuth("admin", os.Getenv("DRIFTWOOD_ADMIN_PASSWORD"))
	if secret := os.Getenv("DRIFTWOOD_CLUSTER_SECRET"); secret != "" {
		request.Header.Set("Authorization", "Bearer "+wire.ClusterToken(secret))
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	refusal := new(wire.Error)
	if err := json.NewDecoder(response.Body).Decode(refusal); err != nil {
		return err
	}
	return refusal
}
