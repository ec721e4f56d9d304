//go:build interop

package interop

import (
	"encoding/base64"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

type object = map[string]any

// network is the reference software around a relay.
type network struct {
	directoryURL string
	hosts        [2]*host
	nodes        []*harness.Node
	feed         *harness.Feed
	consumer     *harness.Process
}

// host is a reference PDS.
type host struct {
	url  string
	feed *harness.Feed
}

func startNode(t *testing.T, script string, args ...string) *harness.Process {
	return startNodeWith(t, nil, script, args...)
}

func startNodeWith(t *testing.T, env []string, script string, args ...string) *harness.Process {
	cmd := exec.Command("node", append([]string{script}, args...)...)
	cmd.Dir, cmd.Env = "testdata", append(cmd.Environ(), env...)
	return harness.StartProcess(t, script, cmd)
}

// startNetwork takes variables for the servers.
func startNetwork(t *testing.T, nodeCount int, env ...string) *network {
	return startNetworkWith(t, nodeCount, nil, env...)
}

// startNetworkWith takes flags for the relay too.
func startNetworkWith(t *testing.T, nodeCount int, flags []string, env ...string) *network {
	port := func() string { return strings.TrimPrefix(harness.FreeAddress(t), "127.0.0.1:") }
	directoryPort, hostPorts := port(), []string{port(), port()}
	directoryURL := "http://localhost:" + directoryPort

	// The hosts announce themselves to the first node, and the consumers read the last.
	n := &network{directoryURL: directoryURL, nodes: harness.StartRelay(t, directoryURL, nodeCount, flags...)}
	servers := startNodeWith(t, env, "servers.js", append([]string{t.TempDir(), n.nodes[0].URL, directoryPort}, hostPorts...)...)
	servers.AwaitOutput(t, "servers are ready")
	for i, hostPort := range hostPorts {
		hostURL := "http://localhost:" + hostPort
		n.hosts[i] = &host{url: hostURL, feed: harness.Subscribe(t, hostURL, 0)}
	}
	n.feed = harness.Subscribe(t, n.nodes[nodeCount-1].URL, 0)
	n.consumer = startNode(t, "consumer.js", n.nodes[nodeCount-1].URL, directoryURL)
	return n
}

// awaitConsumer waits until the reference consumer has accepted all of a history.
func (n *network) awaitConsumer(t *testing.T, history harness.History) {
	t.Helper()
	harness.Await(t, func() error {
		output := n.consumer.Output()
		require.NotContains(t, output, "error ")
		for _, e := range history {
			for _, line := range consumerLines(e) {
				if !strings.Contains(output, line) {
					return fmt.Errorf("the consumer has not printed %q", line)
				}
			}
		}
		return nil
	})
}

func consumerLines(e harness.Event) (lines []string) {
	if e.Type != harness.Commit {
		return []string{fmt.Sprintf("accepted %d %s %s\n", e.Seq, e.Type[1:], e.DID)}
	}
	for _, op := range e.Ops {
		lines = append(lines, fmt.Sprintf("accepted %d %s at://%s/%s\n", e.Seq, op.Action, e.DID, op.Path))
	}
	return lines
}

// session is an account, logged in at one host.
type session struct {
	*network
	t      *testing.T
	host   *host
	name   string
	DID    string
	Bearer string `json:"accessJwt"`
}

const password = "a password"

func (n *network) createAccount(t *testing.T, h *host, name string) *session {
	s := &session{network: n, t: t, host: h, name: name}
	s.register("", object{})
	return s
}

func (s *session) register(authorization string, request object) {
	request["handle"], request["email"], request["password"] = s.name+".test", s.name+"@example.test", password
	require.NoError(s.t, harness.Call(s.t, s.host.url, authorization, "com.atproto.server.createAccount", request, s))
}

func (s *session) call(method string, body, out any) {
	s.t.Helper()
	require.NoError(s.t, harness.Call(s.t, s.host.url, "Bearer "+s.Bearer, method, body, out))
}

func (s *session) callAsAdmin(method string, body any) {
	s.t.Helper()
	require.NoError(s.t, harness.Call(s.t, s.host.url, "Basic "+base64.StdEncoding.EncodeToString([]byte("admin:admin")), method, body, nil))
}

func (s *session) setTakedown(applied bool) {
	subject := object{"$type": "com.atproto.admin.defs#repoRef", "did": s.DID}
	s.callAsAdmin("com.atproto.admin.updateSubjectStatus", object{"subject": subject, "takedown": object{"applied": applied}})
}

func (s *session) mailedToken(purpose string) string {
	var mail struct{ Token string }
	require.NoError(s.t, harness.Call(s.t, s.host.url+"/operator", "", "mailedToken?did="+s.DID+"&purpose="+purpose, nil, &mail))
	return mail.Token
}

func (s *session) rotateKey() {
	require.NoError(s.t, harness.Call(s.t, s.host.url+"/operator", "", "rotateKey?did="+s.DID, object{}, nil))
}

// loseNextCommit has the host store it and not stream it, as if it had crashed in between.
func (s *session) loseNextCommit() {
	require.NoError(s.t, harness.Call(s.t, s.host.url+"/operator", "", "loseNextCommit?did="+s.DID, object{}, nil))
}

func write(action, key string, size int) object {
	w := object{"$type": "com.atproto.repo.applyWrites#" + action, "collection": "test.driftwood.note", "rkey": key}
	if action != "delete" {
		w["value"] = object{"$type": "test.driftwood.note", "text": strings.Repeat("é", size/2), "createdAt": time.Now()}
	}
	return w
}

// commit applies writes, and returns the commit's CID.
func (s *session) commit(writes ...object) string {
	s.t.Helper()
	var result struct{ Commit struct{ CID string } }
	s.call("com.atproto.repo.applyWrites", object{"repo": s.DID, "writes": append([]object{}, writes...)}, &result)
	return result.Commit.CID
}

func (s *session) post(key string) string { return s.commit(write("create", key, 20)) }

func (s *session) export() (car []byte) {
	s.call("com.atproto.sync.getRepo?did="+s.DID, nil, &car)
	return car
}

// migrate moves the account as the reference client does, but leaves it active at its old host.
func (s *session) migrate(to *host) *session {
	moved := s.registerAt(to)
	moved.call("com.atproto.repo.importRepo", s.export(), nil)
	s.handOver(moved)
	moved.activate()
	return moved
}

// registerAt makes the account, empty and inactive, at another host.
func (s *session) registerAt(to *host) *session {
	var grant struct{ Token string }
	s.call("com.atproto.server.getServiceAuth?aud=did:web:localhost&lxm=com.atproto.server.createAccount", nil, &grant)
	moved := &session{network: s.network, t: s.t, host: to, name: s.name}
	moved.register("Bearer "+grant.Token, object{"did": s.DID})
	return moved
}

// handOver has the directory name the new host and its key.
func (s *session) handOver(moved *session) {
	var credentials, signed object
	moved.call("com.atproto.identity.getRecommendedDidCredentials", nil, &credentials)
	credentials["token"] = s.mailedToken("plc_operation")
	s.call("com.atproto.identity.signPlcOperation", credentials, &signed)
	moved.call("com.atproto.identity.submitPlcOperation", signed, nil)
}

func (s *session) activate()   { s.call("com.atproto.server.activateAccount", []byte{}, nil) }
func (s *session) deactivate() { s.call("com.atproto.server.deactivateAccount", object{}, nil) }

// settle waits until the relay and the consumer are at the host's head, and returns the account's relayed events.
// The consumer knows only an account's current key, so this must precede any change of key.
func (s *session) settle() harness.History {
	s.t.Helper()
	var head struct{ CID string }
	s.call("com.atproto.sync.getLatestCommit?did="+s.DID, nil, &head)
	history := s.feed.AwaitHead(s.t, s.DID, head.CID).Of(s.DID)
	s.awaitConsumer(s.t, history)
	return history
}

// sent returns what the host has streamed of the account, once that includes a commit.
func (s *session) sent(commit string) harness.History {
	s.t.Helper()
	return s.host.feed.AwaitHead(s.t, s.DID, commit).Of(s.DID)
}

// withoutSyncs leaves what a relay passes on for an account with no fault.
func withoutSyncs(history harness.History) []harness.Content {
	return slices.DeleteFunc(history.Contents(), func(c harness.Content) bool { return c.Type == harness.Sync })
}
