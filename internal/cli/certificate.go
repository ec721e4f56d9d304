package cli

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// followCertificate reads the files again every minute, so that a renewal needs no restart.
func followCertificate(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key must name a PEM certificate and its key: %w", err)
	}
	var current atomic.Pointer[tls.Certificate]
	current.Store(&first)
	reload := rate.Sometimes{Interval: time.Minute}
	return &tls.Config{NextProtos: []string{"http/1.1"}, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reload.Do(func() {
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err != nil {
				log.Warn("keeping the old certificate", "problem", err)
			} else {
				current.Store(&renewed)
			}
		})
		return current.Load(), nil
	}}, nil
}
