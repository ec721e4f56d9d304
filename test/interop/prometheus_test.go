//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// prometheus is a real one, with the example's rules.
type prometheus struct {
	url, dir string
	alerts   []string
}

// hurried shortens the rules' waits and ranges to seconds, and takes a flood to be a thousandth of what they do.
func hurried(rules string) string {
	rules = regexp.MustCompile(`for: \w+`).ReplaceAllString(rules, "for: 2s")
	rules = regexp.MustCompile(`\[\d+m\]`).ReplaceAllString(rules, "[10s]")
	return strings.NewReplacer(">= 300000", ">= 300", ">= 3e9", ">= 3e6").Replace(rules)
}

func deployed(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("../../deploy", name))
	require.NoError(t, err)
	return string(text)
}

func writeFile(t *testing.T, path, text string) string {
	require.NoError(t, os.WriteFile(path+".new", []byte(text), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
	return path
}

func startPrometheus(t *testing.T) *prometheus {
	output, err := exec.CommandContext(t.Context(), "promtool", "check", "rules", "../../deploy/alerts.yml").CombinedOutput()
	require.NoError(t, err, "this test needs Debian's package prometheus: %s", output)
	address, rules := harness.FreeAddress(t), deployed(t, "alerts.yml")
	p := &prometheus{url: "http://" + address, dir: t.TempDir()}
	for _, match := range regexp.MustCompile(`alert: Driftwood(\w+)`).FindAllStringSubmatch(rules, -1) {
		p.alerts = append(p.alerts, match[1])
	}
	config := fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: driftwood, file_sd_configs: [{files: [%q]}]}]
`, writeFile(t, filepath.Join(p.dir, "alerts.yml"), hurried(rules)), filepath.Join(p.dir, "*.json"))
	harness.StartProcess(t, "prometheus", exec.Command("prometheus", "--config.file", writeFile(t, filepath.Join(p.dir, "config.yml"), config),
		"--storage.tsdb.path", filepath.Join(p.dir, "data"), "--web.listen-address", address)).AwaitOutput(t, "ready to receive web requests")
	return p
}

// scrape adds a relay, as a job of its own.
func (p *prometheus) scrape(t *testing.T, job string, addresses []string) {
	targets, err := json.Marshal([]map[string]any{{"targets": addresses, "labels": map[string]string{"job": job}}})
	require.NoError(t, err)
	writeFile(t, filepath.Join(p.dir, job+".json"), string(targets))
}

type series struct {
	Metric map[string]string
	Value  [2]any
}

func (p *prometheus) query(t *testing.T, expression string) []series {
	response, err := http.PostForm(p.url+"/api/v1/query", url.Values{"query": {expression}})
	require.NoError(t, err)
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []series }
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
	require.Empty(t, answer.Error, expression)
	return answer.Data.Result
}

// await waits until a query gives a number.
func (p *prometheus) await(t *testing.T, expression string) {
	t.Helper()
	harness.Await(t, func() error {
		if found := p.query(t, expression); len(found) == 0 || found[0].Value[1] == "NaN" {
			return fmt.Errorf("%s gives %v", expression, found)
		}
		return nil
	})
}
