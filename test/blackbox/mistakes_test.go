package blackbox

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// assertRefusal checks that the program failed, and that its last words hold each phrase.
func assertRefusal(t *testing.T, output string, err error, phrases ...string) {
	t.Helper()
	assert.Error(t, err, output)
	_, message, _ := strings.Cut(output, "driftwood: error: ")
	for _, phrase := range phrases {
		assert.Contains(t, message, phrase, output)
	}
}

func assertCannotServe(t *testing.T, n *harness.Node, flags []string, phrases ...string) {
	t.Helper()
	output, err := harness.Run(t, n.Env, n.ServeArgs(flags...)...)
	assertRefusal(t, output, err, phrases...)
}

func busyAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

func TestWrongFlagsSayWhatToDo(t *testing.T) {
	t.Parallel()
	directory := harness.NewDirectory(t)
	notPEM := filepath.Join(t.TempDir(), "short")
	require.NoError(t, os.WriteFile(notPEM, []byte("short\n"), 0o600))
	names := strings.NewReplacer("BUSY", busyAddress(t), "FREE", harness.FreeAddress(t), "FILE", notPEM)
	for flags, phrases := range map[string][]string{
		"--retension 1h":                {"unknown flag", `did you mean "--retention"`},
		"--retention 72":                {"--retention", "missing unit"},
		"--retention 0s":                {"--retention must be at least"},
		"--max-disk plenty":             {"--max-disk", "such as 500GB"},
		"--max-disk 1,5GB":              {"--max-disk", "a comma may stand for a point"},
		"--plc-export-rate NaN":         {"--plc-export-rate must lie between"},
		"--plc-lookup-rate=-1":          {"--plc-lookup-rate must lie between"},
		"--first-seq=-1":                {"--first-seq must lie between"},
		"--first-seq 800000000000000":   {"--first-seq must lie between"},
		"--max-consumers=-1":            {"--max-consumers", "negative"},
		"--directory-outage panic":      {"--directory-outage", `"flow"`, `"hold"`},
		"--log-level loud":              {"--log-level", "loud"},
		"--plc-url ftp://localhost":     {"--plc-url", "http"},
		"--trusted-proxies everyone":    {"--trusted-proxies", "such as 10.0.0.0/8"},
		"--listen 2470":                 {"--listen", "missing port"},
		"--listen BUSY":                 {"in use", "choose another address with --listen"},
		"--data FILE":                   {"choose another with --data"},
		"--admin-password-file FILE.no": {"--admin-password-file", "no such file"},
		"--tls-cert FILE":               {"--tls-key"},
		"--roles edge":                  {"add --cluster-listen"},
		"--roles stoer":                 {"--roles", "stoer", "store"},
		"--join FREE":                   {"add --cluster-listen"},
		"--cluster-listen FREE":         {"needs --join"},

		"--tls-cert FILE --tls-key FILE":                               {"PEM certificate"},
		"--cluster-listen BUSY --join FREE":                            {"in use", "choose another address with --cluster-listen"},
		"--cluster-listen :2471 --join FREE":                           {"add --advertise"},
		"--cluster-listen FREE --join localhost":                       {"--join", "HOST:PORT"},
		"--cluster-listen FREE --join FREE --cluster-secret-file FILE": {"same value on every node", "openssl rand"},
	} {
		assertCannotServe(t, harness.NewNode(t, directory.URL), strings.Fields(names.Replace(flags)), phrases...)
	}

	output, err := harness.Run(t, nil, "serve")
	assertRefusal(t, output, err, "--data", "--plc-url")
	output, err = harness.Run(t, []string{"DRIFTWOOD_RETENTION=long"}, harness.NewNode(t, directory.URL).ServeArgs()...)
	assertRefusal(t, output, err, "DRIFTWOOD_RETENTION", "long")
}

func TestForeignFolderIsLeftAlone(t *testing.T) {
	t.Parallel()
	n := harness.NewNode(t, harness.NewDirectory(t).URL)
	n.Data = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(n.Data, "thesis.txt"), []byte("years of work"), 0o600))

	assertCannotServe(t, n, nil, "thesis.txt", "give --data an empty or new folder")
	output, err := harness.Run(t, nil, "restore", "--data", n.Data)
	assertRefusal(t, output, err, "not a driftwood data folder")
	entries, err := os.ReadDir(n.Data)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestRefusedStartsLoseNothing(t *testing.T) {
	harness.NeedsReal(t, "the system's own locks and ports")
	t.Parallel()
	w := newWorld(t)
	n := w.startRelay(1)[0]
	before := w.flow(n)

	assertCannotServe(t, n, []string{"--listen", harness.FreeAddress(t)}, "another driftwood is using", "stop it")
	output, err := harness.Run(t, nil, "restore", "--data", n.Data)
	assertRefusal(t, output, err, "another driftwood is using", "stop it")
	n.Stop(t)

	path := filepath.Join(n.Data, "node.json")
	record, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, regexp.MustCompile(`"format": \d+`).ReplaceAll(record, []byte(`"format": 999`)), 0o600))
	assertCannotServe(t, n, nil, "format 999", "run a newer driftwood")
	require.NoError(t, os.WriteFile(path, record, 0o600))

	// An attempt to grow that never opened its port must not bind the folder to a cluster.
	assertCannotServe(t, n, []string{"--cluster-listen", busyAddress(t), "--join", n.ClusterAddr}, "--cluster-listen")
	n.Start(t)
	require.Equal(t, before, w.flow(n)[:len(before)])
}

func TestMistakesInACluster(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := []*harness.Node{harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL), harness.NewNode(t, w.directory.URL)}
	harness.Link(nodes...)
	first, odd, rightEnv := nodes[0], nodes[2], nodes[2].Env
	wrongEnv := slices.Concat(rightEnv, []string{"DRIFTWOOD_ADMIN_PASSWORD=wrong", "DRIFTWOOD_CLUSTER_SECRET=" + strings.Repeat("wrong", 8)})

	output, err := first.Try(t, "cluster", "init")
	assertRefusal(t, output, err, first.Listen, "--url")

	odd.Env = wrongEnv
	for _, n := range nodes {
		n.Start(t)
	}
	require.ErrorContains(t, first.Health(t.Context()), "run driftwood cluster init")
	odd.AwaitOutput(t, "secret")
	output, err = first.Try(t, "cluster", "init")
	assertRefusal(t, output, err, odd.ClusterAddr, "same secret")
	output, err = harness.Run(t, wrongEnv, "cluster", "init", "--url", first.URL)
	assertRefusal(t, output, err, "wrong", "DRIFTWOOD_ADMIN_PASSWORD")

	odd.Stop(t)
	odd.Env = rightEnv
	odd.Start(t)
	first.Do(t, "cluster", "init")
	harness.AwaitHealth(t, nodes...)
	require.Contains(t, odd.Do(t, "cluster", "init"), "exists already")

	odd.Stop(t)
	odd.Env = wrongEnv
	odd.Start(t)
	odd.AwaitOutput(t, "secret")
	require.Error(t, odd.Health(t.Context()))
	odd.Stop(t)
	odd.Join = nil
	assertCannotServe(t, odd, nil, "member of a cluster", "--cluster-listen and --join")
}
