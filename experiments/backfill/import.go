package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/api/wire"
)

// process is the id of one on this machine.
type process string

func (p process) field(file string, index int) float64 {
	text, err := os.ReadFile("/proc/" + string(p) + "/" + file)
	check(err)
	value, err := strconv.ParseFloat(strings.Fields(string(text))[index], 64)
	check(err)
	return value
}

func (p process) cpu() float64 { return (p.field("stat", 13) + p.field("stat", 14)) / 100 }

// read counts the bytes from files and sockets alike.
func (p process) read() float64 { return p.field("io", 1) }

// watchImport times it from its first account on, and gives the rate of its middle four fifths too.
func watchImport(relay string, node process) {
	type sample struct {
		at        time.Time
		rows, cpu float64
	}
	var samples []sample
	var status wire.Backfill
	progress := rate.Sometimes{Interval: 20 * time.Second}
	for ; len(status.Kept) == 0 || len(status.Importing) > 0; time.Sleep(50 * time.Millisecond) {
		if response, err := http.Get(relay + "/xrpc/_backfill?limit=1"); err == nil {
			_ = json.NewDecoder(response.Body).Decode(&status) // a refusal changes nothing
			response.Body.Close()
		}
		now := sample{time.Now(), float64(status.Rows), node.cpu()}
		progress.Do(func() { fmt.Printf("%d rows of %d accounts so far\n", status.Rows, status.Accounts) })
		if status.Accounts == 0 || len(samples) == 0 {
			samples = []sample{now}
		} else if now.rows > samples[len(samples)-1].rows+5000 {
			samples = append(samples, now)
		}
	}
	first, last := samples[0], samples[len(samples)-1]
	past := func(share float64) sample {
		return samples[slices.IndexFunc(samples, func(s sample) bool { return s.rows >= share*last.rows })]
	}
	speed := func(a, b sample) float64 { return (b.rows - a.rows) / b.at.Sub(a.at).Seconds() }
	fmt.Printf("import: %d rows of %d accounts, %d owed, in %.1f s; %.0f rows/s, %.0f in the middle; %.2f µs and %.1f bytes each\n", status.Rows, status.Imported, status.Owed,
		last.at.Sub(first.at).Seconds(), speed(first, last), speed(past(0.1), past(0.9)), (last.cpu-first.cpu)*1e6/last.rows, float64(status.Bytes)/float64(status.Rows))
}
