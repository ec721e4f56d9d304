package api

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/access"
)

// proxyMemory is long, since consumers connect once and then stay.
const proxyMemory = time.Hour

type untrustedProxy struct {
	address netip.Addr
	seen    time.Time
}

// noticeProxy heeds only private peers, so that no stranger can raise a warning with a header.
func (s *Server) noticeProxy(r *http.Request) {
	peer := access.ClientAddress(r, nil)
	trusted := slices.ContainsFunc(s.config.TrustedProxies, func(p netip.Prefix) bool { return p.Contains(peer) })
	if trusted || !access.IsLocal(peer) || r.Header.Get("X-Forwarded-For") == "" {
		return
	}
	if s.proxy.Swap(&untrustedProxy{peer, time.Now()}) == nil {
		s.config.Log.Warn(s.Warning())
	}
}

// Warning is empty unless requests have lately come through a proxy that is not trusted.
func (s *Server) Warning() string {
	proxy := s.proxy.Load()
	if proxy == nil || time.Since(proxy.seen) > proxyMemory {
		return ""
	}
	return fmt.Sprintf("%s sends X-Forwarded-For, which is not believed, so no ban or limit by address holds for its clients: add it to --trusted-proxies only if it is an HTTP proxy of yours that sets that header", proxy.address)
}
