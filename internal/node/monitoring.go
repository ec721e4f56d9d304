package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"driftwood.example/driftwood/internal/system/congestion"
)

// This file is what orchestrators, balancers and Prometheus need of a node, beside its conditions.

const (
	// probedWithin is the longest that a balancer is taken to leave between two checks.
	probedWithin = time.Minute
	// A few scrapers and probes use the metrics port, and each may keep its connection for metricsIdle.
	metricsConnections, metricsIdle = 32, 2 * time.Minute
)

// linger goes on serving while whatever checks /readyz learns that the node is stopping.
func (n *Node) linger() {
	if at := n.lastProbed.Load(); at != nil && time.Since(*at) < probedWithin && n.Linger > 0 {
		n.Log.Info("not ready, and stopping soon", "linger", n.Linger)
		time.Sleep(n.Linger)
	}
}

func (n *Node) listenForMetrics() (err error) {
	if n.MetricsListen == "" {
		return nil
	}
	if n.monitoring, err = congestion.Listen(n.MetricsListen); err != nil {
		return fmt.Errorf("cannot open the metrics port: %w; choose another address with --metrics-listen", err)
	}
	return nil
}

func (n *Node) serveMetrics(ctx context.Context) error {
	if n.monitoring == nil {
		return nil
	}
	return serveUntil(ctx, &http.Server{
		Handler: n.api.Monitoring(), ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: metricsIdle, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug),
	}, netutil.LimitListener(n.monitoring, metricsConnections))
}

func serveUntil(ctx context.Context, server *http.Server, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
