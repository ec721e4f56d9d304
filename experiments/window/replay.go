package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/fakebucket"
)

type replayer struct {
	Path     string        `arg:""`
	Segments int           `default:"1000000" help:"Use only the first so many."`
	Want     []string      `default:"rare" enum:"rare,middling,posts,accounts,subjects,all" help:"Consumers take these in turn."`
	Keys     int           `default:"100" help:"How many accounts or subjects each names."`
	Count    int           `default:"1" help:"Consumers, which begin at even steps through the window."`
	Apart    bool          `help:"Each ends where the next began, so that they share nothing."`
	Bucket   time.Duration `help:"Read from a bucket so far away."`
	Cores    string        `default:"0-3" help:"The edge's."`
	Profile  string        `help:"Where the edge's profile goes."`
}

func (r replayer) Run() error {
	w, t := load(r.Path, r.Segments, r.Bucket > 0)
	child := exec.Command("taskset", "-c", r.Cores, must(os.Executable()), "edge", serveCluster(w), "--profile="+r.Profile)
	child.Env, child.Stderr = append(os.Environ(), fakebucket.Env(serveBucket(w, r.Bucket))...), os.Stderr
	input, output, address := must(child.StdinPipe()), must(child.StdoutPipe()), ""
	check(child.Start())
	must(fmt.Fscanln(output, &address))

	consumers, head := make([]*consumer, r.Count), w.Bounds().Head
	for i := range consumers {
		step := head / model.Seq(r.Count)
		c := &consumer{traffic: t, want: r.Want[i%len(r.Want)], firstKey: i * r.Keys % watched, keys: r.Keys, first: 1 + step*model.Seq(i), last: head}
		if r.Apart {
			c.last = c.first + step - 1
		}
		for c.last >= c.first && !c.wants(c.last) {
			c.last--
		}
		consumers[i] = c
	}
	each := func(do func(*consumer)) {
		var all sync.WaitGroup
		for _, c := range consumers {
			all.Go(func() { do(c) })
		}
		all.Wait()
	}
	began := time.Now()
	each(func(c *consumer) { c.read(address) })
	took, reads, read := time.Since(began).Seconds(), w.Reads.Load(), w.Bytes.Load()
	check(input.Close())
	check(child.Wait())
	each((*consumer).checkCount)
	var messages, sent int
	for _, c := range consumers {
		messages, sent = messages+c.messages, sent+c.bytes
	}
	fmt.Printf("%d segments, %d of %v/%d, bucket %s: %.1f s, %.1f CPU-s, %d MB RSS; %d messages, %.0f/s, %d MB; %d reads, %d MB; %d calls\n",
		len(w.Rows), r.Count, r.Want, r.Keys, r.Bucket, took, (child.ProcessState.UserTime() + child.ProcessState.SystemTime()).Seconds(),
		child.ProcessState.SysUsage().(*syscall.Rusage).Maxrss/1e3, messages, float64(messages)/took, sent/1e6, reads, read/1e6, w.Calls.Load())
	return nil
}

type consumer struct {
	traffic
	want            string
	firstKey, keys  int
	first, last     model.Seq
	messages, bytes int
}

var collections = map[string]string{"rare": rare, "middling": middling, "posts": posts}

func (c *consumer) wants(seq model.Seq) bool {
	switch h := c.at(seq); c.want {
	case "all":
		return true
	case "accounts":
		return h.author >= c.firstKey && h.author < c.firstKey+c.keys
	case "subjects":
		return h.topic == identity || h.subject >= c.firstKey && h.subject < c.firstKey+c.keys
	default:
		return h.topic == identity || h.topic == collections[c.want]
	}
}

func (c *consumer) query() string {
	query := url.Values{"cursor": {fmt.Sprint(c.first)}}
	if name := collections[c.want]; name != "" {
		query.Add("wantedCollections", name)
	} else if name = map[string]string{"accounts": "wantedDids", "subjects": "wantedSubjects"}[c.want]; name != "" {
		for i := range c.keys {
			query.Add(name, didOf(c.firstKey+i))
		}
	}
	return query.Encode()
}

// read checks that seqs rise, that each is wanted, and that its message is of its account.
func (c *consumer) read(address string) {
	dialer := ws.Dialer{TLSConfig: &tls.Config{InsecureSkipVerify: true}}
	conn, early, _, err := dialer.Dial(context.Background(), "wss://"+address+"/subscribe?"+c.query())
	check(err)
	defer conn.Close()
	input, text := bufio.NewReaderSize(conn, 64<<10), make([]byte, 4<<10)
	if early != nil {
		input.Reset(early)
	}
	for reached := c.first - 1; reached < c.last; {
		header := must(ws.ReadHeader(input))
		message := text[:must(io.ReadFull(input, text[:header.Length]))]
		if header.OpCode == ws.OpPing {
			check(ws.WriteFrame(conn, ws.MaskFrame(ws.NewPongFrame(message))))
			continue
		} else if bytes.HasSuffix(message, []byte(`"progress"}`)) {
			continue
		}
		_, rest, _ := bytes.Cut(message, []byte(`"cursor":`))
		number, _, _ := bytes.Cut(rest, []byte(","))
		seq, _ := strconv.ParseInt(string(number), 10, 64) // 0 is refused
		if seq <= reached || seq > c.last || !c.wants(seq) || !bytes.HasPrefix(message[len(`{"did":"`):], []byte(didOf(c.at(seq).author))) {
			log.Fatalf("after seq %d came %q", reached, message)
		}
		reached, c.messages, c.bytes = seq, c.messages+1, c.bytes+len(message)
	}
}

func (c *consumer) checkCount() {
	missing := -c.messages
	for seq := c.first; seq <= c.last; seq++ {
		if c.wants(seq) {
			missing++
		}
	}
	if missing != 0 {
		log.Fatalf("a consumer of %s lacks %d messages", c.want, missing)
	}
}
