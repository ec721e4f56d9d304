package launch_test

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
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
	hear := func(conn net.Conn) {
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			mu.Lock()
			heard[lines.Text()] = time.Now()
			mu.Unlock()
		}
	}
	http.HandleFunc("/heard", func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_ = json.NewEncoder(w).Encode(heard)
	})
	for _, peer := range peers {
		go func() {
			// A cut must hold new connections too. Each costs it a read of all the machine's sockets, so they grow rare.
			for gap := 100 * time.Millisecond; ; gap *= 2 {
				go greet(peer, filepath.Base(*value["data"]))
				time.Sleep(gap)
			}
		}()
	}
	listener, err := net.Listen("tcp", *value["cluster-listen"])
	if err != nil {
		return err
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go hear(conn)
		}
	}()
	return http.ListenAndServe(*value["listen"], nil)
}

// greet repeats a name on one connection, for as long as that lasts.
func greet(peer, name string) {
	conn, err := net.Dial("tcp", peer)
	if err != nil {
		return
	}
	defer conn.Close()
	for ; err == nil; time.Sleep(20 * time.Millisecond) {
		_, err = fmt.Fprintln(conn, name)
	}
}
