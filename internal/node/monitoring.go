package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/internal/system/congestion"
)

// This file is what orchestrators, balancers and Prometheus need of a node, beside its conditions.

const (
	// probedWithin is the longest that a balancer is taken to leave between two checks.
	probedWithin = time.Minute
	// A few scrapers and probes use the metrics port.
	metricsConnections = 32
)

// linger goes on serving while whatever checks /readyz learns that the node is stopping.
func (n *Node) linger() {
	if at := n.lastProbed.Load(); at != nil && time.Since(*at) < probedWithin && n.Linger > 0 {
		n.Log.Info("not ready, and stopping soon", "linger", n.Linger)
		time.Sleep(n.Linger)
	}
}

func (n *Node) watchCertificate() {
	opts := prometheus.GaugeOpts{Name: "driftwood_certificate_left_seconds", Help: "The time until --tls-cert expires; infinite without one."}
	n.metrics.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 {
		if n.Certificate == nil {
			return math.Inf(1)
		}
		return n.Certificate.Left().Seconds()
	}))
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
	server, listener := port.NewForRequests(n.monitoring, n.api.Monitoring(), nil, metricsConnections, n.Log)
	return serveUntil(ctx, server, listener)
}

func serveUntil(ctx context.Context, server *http.Server, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
