package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftwood.example/driftwood/internal/api/port"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/role/edge"
	"driftwood.example/driftwood/internal/system/files"
)

// server is the edge's own process. It prints its address, and runs until its input ends.
type server struct {
	Leader  string `arg:""`
	Profile string
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

func network() *rpc.Network {
	listener := listen()
	return must(rpc.New(listener, listener.Addr().String(), "a secret for this experiment"))
}

func (s server) Run() error {
	ctx, peers, dir := context.Background(), network(), must(os.MkdirTemp("", "window"))
	defer os.RemoveAll(dir)
	leader := control.NewClient(peers, []string{s.Leader}, func() control.Heartbeat { return control.Heartbeat{} })
	e := edge.New(edge.Config{
		Self: 2, Net: peers, Control: leader, Metrics: prometheus.NewRegistry(), Dir: dir, DiskBytes: 1 << 30, MaxConsumers: math.MaxInt32,
		Archive: &archive.Archive{Bucket: must(bucket.Open(ctx, "s3://window")), Cluster: func() uint64 { return 0 }},
	})
	go leader.Run(ctx)
	go func() { check(e.Run(ctx)) }()
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	_, consumers := files.Divide(20_000, 8<<30).WithoutHosts().NewSlots()
	public, listener := port.New(listen(), port.Config{
		Handler: http.HandlerFunc(e.ServeRecords), TLS: certified.TLS, Requests: 8192, Consumers: consumers, Log: slog.Default(),
	})
	go func() { check(public.Serve(listener)) }()
	for e.Health() != nil {
		time.Sleep(10 * time.Millisecond)
	}
	if s.Profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(s.Profile))))
		defer pprof.StopCPUProfile()
	}
	fmt.Println(listener.Addr())
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}
