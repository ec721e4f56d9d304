package launch_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// TestMain lets the test binary stand in for a relay.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) > 1 && os.Args[1] == "serve":
		log.Fatal(serveFake(os.Args[2:]))
	case len(os.Args) > 1 && os.Args[1] == "cluster":
	default:
		os.Exit(m.Run())
	}
}

// serveFake notes each start on its disk, calls its peers all the time, and tells when it last heard from each.
func serveFake(args []string) error {
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	value := map[string]*string{}
	for _, name := range []string{"data", "listen", "plc-url", "retention", "cluster-listen", "advertise", "join", "max-disk"} {
		value[name] = flags.String(name, "", "")
	}
	flags.Bool("allow-private-hosts", false, "")
	if err := flags.Parse(args); err != nil {
		return err
	}
	extents := filepath.Join(*value["data"], "extents")
	if err := os.MkdirAll(extents, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(extents, fmt.Sprint(time.Now().UnixNano())), []byte("intact"+*value["max-disk"]), 0o600); err != nil {
		return err
	}
	peers := strings.Split(*value["join"], ",")
	var mu sync.Mutex
	heard := map[string]time.Time{}
	http.HandleFunc("/xrpc/_health", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/admin/cluster", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"leader":%q}`, peers[1]) })
	http.HandleFunc("/hello", func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		heard[r.FormValue("from")] = time.Now()
	})
	http.HandleFunc("/heard", func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_ = json.NewEncoder(w).Encode(heard)
	})
	for _, peer := range peers {
		go func() {
			client := http.Client{Timeout: 200 * time.Millisecond}
			for range time.Tick(20 * time.Millisecond) {
				if response, err := client.Get("http://" + peer + "/hello?from=" + filepath.Base(*value["data"])); err == nil {
					response.Body.Close()
				}
			}
		}()
	}
	go func() { log.Fatal(http.ListenAndServe(*value["cluster-listen"], nil)) }()
	return http.ListenAndServe(*value["listen"], nil)
}
