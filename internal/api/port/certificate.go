package port

import (
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A certificate is overdue in its last two weeks. A short-lived one is renewed later than that, and has the last sixth of its life.
const overdueWithin, overduePart = 14 * 24 * time.Hour, 6

// Certificate reads its files again every minute, so that a renewal needs no restart. It is safe for concurrent use.
type Certificate struct {
	certFile, keyFile string
	log               *slog.Logger
	inUse             atomic.Pointer[tls.Certificate]
	reloads           rate.Sometimes
}

// FollowCertificate reads a PEM chain and its key.
func FollowCertificate(certFile, keyFile string, log *slog.Logger) (*Certificate, error) {
	c := &Certificate{certFile: certFile, keyFile: keyFile, log: log, reloads: rate.Sometimes{Interval: time.Minute}}
	return c, c.load()
}

func (c *Certificate) load() error {
	pair, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err == nil {
		c.inUse.Store(&pair)
	}
	return err
}

// Reload reads the files now.
func (c *Certificate) Reload() {
	if err := c.load(); err != nil {
		c.log.Warn("keeping the old certificate", "problem", err)
	}
}

func (c *Certificate) current() *tls.Certificate {
	c.reloads.Do(c.Reload)
	return c.inUse.Load()
}

// TLS gives a server's settings. They are nil, for plain HTTP, if c is.
func (c *Certificate) TLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{NextProtos: []string{"http/1.1"}, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current(), nil }}
}

// Left is the time until it expires, which is negative afterwards.
func (c *Certificate) Left() time.Duration { return time.Until(c.current().Leaf.NotAfter) }

// Warning is empty unless a renewal is overdue.
func (c *Certificate) Warning() string {
	leaf := c.current().Leaf
	switch left, date := time.Until(leaf.NotAfter), leaf.NotAfter.UTC().Format(time.DateOnly); {
	case left <= 0:
		return "this node's certificate expired on " + date + ", so clients refuse it: renew the file of --tls-cert"
	case left < min(overdueWithin, leaf.NotAfter.Sub(leaf.NotBefore)/overduePart):
		return "this node's certificate expires on " + date + ": renew the file of --tls-cert"
	}
	return ""
}
