package main

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/system/gather"
)

const hostsAddr, consumersAddr = "127.0.0.1:24701", "127.0.0.1:24702"

var (
	sent                 atomic.Int64
	serverTLS, clientTLS = func() (server, client *tls.Config) {
		lender := httptest.NewTLSServer(nil) // its certificate is the same in every process
		defer lender.Close()
		client = lender.Client().Transport.(*http.Transport).TLSClientConfig
		client.ServerName, client.DynamicRecordSizingDisabled = "127.0.0.1", true
		return lender.TLS, client
	}()
)

type link struct {
	*tls.Conn
	below *gather.Conn
}

func dial(addr string) *link {
	below := &gather.Conn{TCPConn: must(net.Dial("tcp", addr)).(*net.TCPConn)}
	l := &link{tls.Client(below, clientTLS), below}
	return must(l, l.Handshake())
}

func (l *link) send(data []byte) {
	for some := range slices.Chunk(data, gather.Size) {
		l.below.Hold()
		sent.Add(int64(must(l.Write(some))))
		must(0, l.below.Send())
	}
}

func discard(conn io.Reader) { _, _ = io.Copy(io.Discard, conn) }

func discardAll(listener net.Listener) {
	for {
		go discard(must(listener.Accept()))
	}
}

func connect(count int) (nodes []*node) {
	cluster := must(tls.Listen("tcp", "127.0.0.1:0", serverTLS))
	go discardAll(cluster)
	for range count {
		n := newNode()
		for range count - 1 {
			n.peers = append(n.peers, dial(cluster.Addr().String()))
		}
		nodes = append(nodes, n)
	}
	seated := 0
	for _, class := range crowd {
		for range class.count {
			n, l := nodes[seated%count], dial(consumersAddr)
			n.consumers = append(n.consumers, func(b *block) { l.send(b.forms[class.form][:len(b.forms[class.form])/class.oneIn]) })
			seated++
		}
	}
	for range hosts {
		go discard(dial(hostsAddr))
	}
	return nodes
}

// beOutside is the hosts and the consumers, until the relay hangs up. A beat's frames go together, which is the cheapest way to read them.
func beOutside(frames [][]byte) {
	go discardAll(must(tls.Listen("tcp", consumersAddr, serverTLS)))
	serverTLS := serverTLS.Clone()
	serverTLS.DynamicRecordSizingDisabled = true
	listener, conns := must(tls.Listen("tcp", hostsAddr, serverTLS)), []net.Conn{}
	for range hosts {
		conn := must(listener.Accept())
		conns = append(conns, must(conn, conn.(*tls.Conn).Handshake()))
	}
	for i, ticks := 0, time.Tick(beat); ; i++ {
		if i%perBeat == 0 {
			<-ticks
		}
		if _, err := conns[i%hosts].Write(frames[i%len(frames)]); err != nil {
			return
		}
	}
}
