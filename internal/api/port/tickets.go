package port

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	ticketKeyLife = 24 * time.Hour
	// Package tls refuses a ticket after a week, so older keys would open none.
	oldTicketKeys = 7
)

// tickets lets a client resume its TLS session on any node that has the same certificate, and after a restart.
//
// The keys follow from the certificate's private key and the date. Whoever has that key can already pose as the relay,
// and unlike the cluster's secret it cannot be guessed from a ticket. They serve only TLS 1.3, where resuming includes
// a new key exchange: a ticket of TLS 1.2 holds the keys of its connection, so a stolen key would open recorded traffic.
type tickets struct {
	base *tls.Config
	last atomic.Pointer[ticketConfig]
}

type ticketConfig struct {
	*tls.Config
	certificate *tls.Certificate
	day         int64
}

// configFor returns nil for a client that is to get the base configuration, whose keys never leave the process.
func (t *tickets) configFor(hello *tls.ClientHelloInfo, now time.Time) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) || t.base.GetCertificate == nil {
		return nil, nil
	}
	certificate, err := t.base.GetCertificate(hello)
	if err != nil {
		return nil, err
	}
	day := now.Unix() / int64(ticketKeyLife.Seconds())
	if last := t.last.Load(); last != nil && last.certificate == certificate && last.day == day {
		return last.Config, nil
	}
	keys, err := ticketKeys(certificate, day)
	if err != nil {
		return nil, fmt.Errorf("derive the keys of session tickets: %w", err)
	}
	config := t.base.Clone()
	config.MinVersion, config.GetCertificate, config.Certificates = tls.VersionTLS13, nil, []tls.Certificate{*certificate}
	config.SetSessionTicketKeys(keys)
	t.last.Store(&ticketConfig{config, certificate, day})
	return config, nil
}

// ticketKeys lists the day's key first, which seals new tickets. The next day's is for a node whose clock is ahead.
func ticketKeys(certificate *tls.Certificate, day int64) (keys [][32]byte, err error) {
	secret, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	days := []int64{day, day + 1}
	for age := range int64(oldTicketKeys) {
		days = append(days, day-1-age)
	}
	for _, day := range days {
		// With the certificate as the salt, a renewal ends all sessions even if it keeps the key.
		key, err := hkdf.Key(sha256.New, secret, certificate.Certificate[0], fmt.Sprint("driftwood session tickets, day ", day), 32)
		if err != nil {
			return nil, err
		}
		keys = append(keys, [32]byte(key))
	}
	return keys, nil
}
