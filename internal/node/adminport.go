package node

import (
	"context"
	"fmt"

	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/internal/system/congestion"
)

// operatorConnections has room for a team's dashboards, each of which keeps up to six.
const operatorConnections = 96

func (n *Node) listenForOperators() (err error) {
	if n.AdminListen == "" {
		return nil
	}
	if n.operators, err = congestion.Listen(n.AdminListen); err != nil {
		return fmt.Errorf("cannot open the admin port: %w; choose another address with --admin-listen", err)
	}
	return nil
}

func (n *Node) serveOperators(ctx context.Context) error {
	if n.operators == nil {
		return nil
	}
	server, listener := port.NewForRequests(n.operators, n.api.Administration(), n.Certificate.TLS(), operatorConnections, n.Log)
	return serveUntil(ctx, server, listener)
}
