package accounts

import (
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/sim/network/plc"
)

// WebDocument implements pds.Accounts.
func (s *Store) WebDocument(host uint32) any {
	if document, replaced := s.sites.Load(host); replaced {
		return document
	}
	if account := s.Plan.First(host); s.Plan.IsWeb(account) {
		return s.firstIdentity(account).Document(s.Shared.Ring)
	}
	return nil
}

// ReplaceWebDocument has a host serve something else until mend is called.
func (s *Store) ReplaceWebDocument(host uint32, document any) (mend func()) {
	s.sites.Store(host, document)
	return func() { s.sites.Delete(host) }
}

// PublishWeb changes the document of a did:web, which stays at the account's first host.
func (s *Store) PublishWeb(id plc.Identity) {
	s.sites.Store(s.Plan.Home(id.Key.Account), id.Document(s.Shared.Ring))
}

// webAccount returns the first account of the host that a did:web names, or of any host.
func (s *Store) webAccount(did string) uint32 {
	_, port, _ := strings.Cut(did, "%3A")
	return s.Plan.First(uint32(max(0, slices.IndexFunc(s.Names, func(name string) bool { return strings.HasSuffix(name, ":"+port) }))))
}
