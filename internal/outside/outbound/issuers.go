package outbound

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync"
	"time"
)

// mostIssuers is many times the intermediates that the public network's hosts use. Only those that a root has signed are kept.
const mostIssuers = 256

// issuers verifies servers' certificates. Thousands of hosts share a few intermediates, so the
// signatures above each of those are checked once. It is safe for concurrent use.
type issuers struct {
	roots *x509.CertPool // nil for the system's

	mu    sync.Mutex
	known map[string]issuer // by its certificate's bytes
}

// issuer is an intermediate that stands in for its root while all between them are valid.
type issuer struct {
	alone       *x509.CertPool
	from, until time.Time
}

// verify accepts what package tls would.
func (s *issuers) verify(sent []*x509.Certificate, name string, now time.Time) error {
	leaf, options := sent[0], x509.VerifyOptions{DNSName: name, CurrentTime: now}
	if len(sent) > 1 {
		s.mu.Lock()
		known := s.known[string(sent[1].Raw)]
		s.mu.Unlock()
		options.Roots = known.alone
		if now.After(known.from) && now.Before(known.until) {
			if _, err := leaf.Verify(options); err == nil {
				return nil
			}
		}
	}
	options.Roots, options.Intermediates = s.roots, x509.NewCertPool()
	for _, certificate := range sent[1:] {
		options.Intermediates.AddCert(certificate)
	}
	chains, err := leaf.Verify(options)
	if err != nil {
		return &tls.CertificateVerificationError{Err: err}
	}
	if chain := chains[0]; len(chain) > 2 && !requiresPolicy(chain[1]) && !slices.ContainsFunc(chain[2:], constrainsLeaves) {
		s.remember(chain[1:])
	}
	return nil
}

// constrainsLeaves reports whether an authority may allow one server's certificate and not another's.
func constrainsLeaves(c *x509.Certificate) bool {
	for _, extension := range c.Extensions {
		if nameConstraints := []int{2, 5, 29, 30}; extension.Id.Equal(nameConstraints) {
			return true
		}
	}
	return requiresPolicy(c)
}

func requiresPolicy(c *x509.Certificate) bool {
	return c.RequireExplicitPolicy > 0 || c.RequireExplicitPolicyZero
}

func (s *issuers) remember(chain []*x509.Certificate) {
	known := issuer{
		alone: x509.NewCertPool(),
		from:  slices.MaxFunc(chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore,
		until: slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter,
	}
	known.alone.AddCert(chain[0])
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil || len(s.known) >= mostIssuers {
		s.known = map[string]issuer{}
	}
	s.known[string(chain[0].Raw)] = known
}
