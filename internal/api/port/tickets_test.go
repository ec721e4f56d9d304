package port

import (
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/system/files"
)

// resumes makes a request, whose answer follows the ticket.
func resumes(t *testing.T, addr string, client *tls.Config) bool {
	conn, err := tls.Dial("tcp", addr, client)
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(answer), "200 OK")
	return conn.ConnectionState().DidResume
}

func TestASessionOfTLS13ResumesOnAnyNodeWithTheSameCertificate(t *testing.T) {
	node := func(leaf tls.Certificate) string {
		_, consumers := files.Budget{Streams: 1, Consumers: 1}.NewSlots()
		return serveWith(t, 4, consumers, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &leaf, nil }})
	}
	issue := func(name string) tls.Certificate {
		leaf, err := certs.Leaf(name)
		require.NoError(t, err)
		return leaf
	}
	leaf := issue("relay.test")
	first, peer, renewed, stranger := node(leaf), node(leaf), node(issue("relay.test")), node(issue("other.test"))
	resumesAt := func(next string, version uint16) bool {
		client := certs.Client()
		client.MaxVersion, client.ClientSessionCache = version, tls.NewLRUClientSessionCache(1)
		require.False(t, resumes(t, first, client))
		return resumes(t, next, client)
	}
	require.True(t, resumesAt(peer, tls.VersionTLS13))
	require.False(t, resumesAt(renewed, tls.VersionTLS13))
	require.False(t, resumesAt(stranger, tls.VersionTLS13))
	require.True(t, resumesAt(first, tls.VersionTLS12))
	require.False(t, resumesAt(peer, tls.VersionTLS12), "such a ticket would open the traffic")
}

func TestTicketKeysChangeDailyAndOpenTheLastWeek(t *testing.T) {
	leaf, err := certs.Leaf("relay.test")
	require.NoError(t, err)
	shared := tickets{base: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &leaf, nil }}}
	on := func(day int) *tls.Config {
		config, err := shared.configFor(&tls.ClientHelloInfo{SupportedVersions: []uint16{tls.VersionTLS13}}, time.Unix(2e9, 0).Add(time.Duration(day)*ticketKeyLife))
		require.NoError(t, err)
		return config
	}
	client := certs.Client()
	sessions := tls.NewLRUClientSessionCache(1)
	client.ClientSessionCache = sessions
	_, consumers := files.Budget{Streams: 1, Consumers: 1}.NewSlots()
	resumes(t, serveWith(t, 4, consumers, on(0)), client)
	session, _ := sessions.Get("127.0.0.1")
	ticket, _, err := session.ResumptionState()
	require.NoError(t, err)
	for day, opens := range map[int]bool{-2: false, -1: true, 0: true, 7: true, 8: false} {
		state, err := on(day).DecryptTicket(ticket, tls.ConnectionState{})
		require.NoError(t, err)
		require.Equal(t, opens, state != nil, "day %d", day)
	}
}
