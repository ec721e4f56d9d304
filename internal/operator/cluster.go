package operator

import (
	"context"
	"net/http"

	"github.com/alecthomas/kong"
)

type clusterCommands struct {
	Init clusterInit `cmd:"" help:"Create the cluster, once, from the nodes that --join names."`
}

type clusterInit struct{ connection }

func (c *clusterInit) Run(ctx context.Context, app *kong.Context) error {
	err := c.call(ctx, http.MethodPost, "/admin/cluster/init")
	if err == nil {
		app.Printf("created the cluster")
	}
	return err
}
