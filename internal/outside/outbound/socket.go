package outbound

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha1"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/atproto/event"
)

// MaxMessage is the protocol's limit on a frame, in bytes.
const MaxMessage = event.MaxFrameSize

const (
	writeTimeout = 10 * time.Second
	acceptSuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11" // RFC 6455, 4.1
	// FirstPiece is the most memory that a message gets before any of it has arrived. Most fit.
	FirstPiece = 8 << 10
	// growth is how many times larger its memory gets whenever a message has filled it.
	growth = 4
	// Frames that the caller never sees, and so cannot pace, are read at wasteRate bytes a second once wasteBurst
	// is used up. One that adds nothing to a message counts as frameCost, unless as many bytes of messages have paid for it.
	wasteRate, wasteBurst = 1 << 20, 16 << 20
	frameCost, mostEarned = 4 << 10, 1 << 20
)

// Grow returns memory of a larger capacity, size or more, that begins with the message so far.
// For a new message that is nil.
type Grow func(message []byte, size int) ([]byte, error)

// Allocate is a Grow that takes memory from the heap.
func Allocate(message []byte, size int) ([]byte, error) {
	return append(make([]byte, 0, size), message...), nil
}

// Socket is the client's end of a WebSocket. One goroutine may call Receive, and
// any may call the other methods.
type Socket struct {
	wire   *readAheadConn
	conn   net.Conn // wire, or TLS over it
	reader io.Reader
	header [ws.MaxHeaderSize]byte
	// kind and message describe a message that has arrived only in part.
	kind    ws.OpCode
	message []byte
	// skipping is set until a refused message ends; skip is what is left of its current frame.
	skipping bool
	skip     int64
	hasty    bool // between messages, it gives ErrIdle where it would wait
	waste    *rate.Limiter
	earned   int64 // bytes of messages that have yet to pay for a frame

	open    context.Context
	close   context.CancelFunc
	writing sync.Mutex
}

// OpenSocket upgrades a request for an http or https URL. Ctx bounds only the opening.
func (c *Client) OpenSocket(ctx context.Context, address string) (*Socket, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	if err := c.admitDial(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*dialTimeout)
	defer cancel()
	conn, err := c.dialServer(ctx, u)
	if err != nil {
		return nil, err
	}
	s := &Socket{wire: c.readAhead(conn), waste: rate.NewLimiter(wasteRate, wasteBurst)}
	s.open, s.close = context.WithCancel(context.Background())
	s.conn = s.wire
	stop := context.AfterFunc(ctx, func() { s.wire.Close() })
	if u.Scheme == "https" {
		s.conn, err = handshake(s.wire, c.streamTLS(u.Hostname()))
	}
	if err == nil {
		err = s.upgrade(u, c.userAgent)
	}
	if !stop() {
		err = fmt.Errorf("no answer to the WebSocket upgrade: %w", ctx.Err())
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

func (c *Client) dialServer(ctx context.Context, u *url.URL) (net.Conn, error) {
	return c.dial(ctx, "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), defaultPorts[u.Scheme])))
}

// Dial opens a connection to a host and closes it, which shows only that the way there is open.
func (c *Client) Dial(ctx context.Context, host string) error {
	u, err := url.Parse(c.HostURL(host))
	if err != nil {
		return err
	}
	conn, err := c.dialServer(ctx, u)
	if err != nil {
		return err
	}
	return conn.Close()
}

// upgradeBuffers would be a third of a dial's garbage.
var upgradeBuffers = sync.Pool{New: func() any {
	return bufio.NewReadWriter(bufio.NewReaderSize(nil, maxHeaderBytes), bufio.NewWriter(nil))
}}

// upgrade has package http read the answer. That of package ws refuses a Connection header that a proxy has added to.
func (s *Socket) upgrade(u *url.URL, userAgent string) error {
	key := base64.StdEncoding.EncodeToString([]byte(rand.Text()[:16]))
	request := &http.Request{Method: http.MethodGet, URL: u, Header: http.Header{
		"Upgrade": {"websocket"}, "Connection": {"Upgrade"}, "Sec-WebSocket-Version": {"13"}, "Sec-WebSocket-Key": {key}, "User-Agent": {userAgent},
	}}
	buffers := upgradeBuffers.Get().(*bufio.ReadWriter)
	defer upgradeBuffers.Put(buffers)
	buffers.Writer.Reset(s.conn)
	if err := cmp.Or(request.Write(buffers.Writer), buffers.Flush()); err != nil {
		return fmt.Errorf("WebSocket upgrade: %w", err)
	}
	answer := buffers.Reader
	answer.Reset(io.LimitReader(s.conn, maxHeaderBytes+maxErrorBody))
	if err := awaitHeader(answer); err != nil {
		return fmt.Errorf("WebSocket upgrade: %w", err)
	}
	response, err := http.ReadResponse(answer, request) // its body is left open: closing it would wait for its end
	if err != nil {
		return fmt.Errorf("WebSocket upgrade: %w", err)
	}
	has := func(name, token string) bool { return httpguts.HeaderValuesContainsToken(response.Header[name], token) }
	proof := sha1.Sum([]byte(key + acceptSuffix))
	switch {
	case response.StatusCode != http.StatusSwitchingProtocols || isRelay(response.Header.Get("Server")):
		return refusal(response)
	case !has("Connection", "Upgrade") || !has("Upgrade", "websocket") || response.Header.Get("Sec-WebSocket-Accept") != base64.StdEncoding.EncodeToString(proof[:]):
		return errors.New("WebSocket upgrade: the answer's Connection, Upgrade or Sec-WebSocket-Accept header is wrong")
	}
	s.reader = s.conn
	if early, _ := answer.Peek(answer.Buffered()); len(early) > 0 {
		s.reader = io.MultiReader(bytes.NewReader(bytes.Clone(early)), s.conn)
	}
	return nil
}

// awaitHeader buffers an answer up to its empty line. Thousands of servers may stall within theirs, which must not be held parsed.
func awaitHeader(answer *bufio.Reader) error {
	for seen := 0; ; {
		if _, err := answer.Peek(seen + 1); errors.Is(err, bufio.ErrBufferFull) {
			return fmt.Errorf("%w: the header is over %d bytes", ErrTooLarge, maxHeaderBytes)
		} else if err != nil {
			return lost(err)
		}
		text, _ := answer.Peek(answer.Buffered())
		if news := text[max(0, seen-2):]; bytes.Contains(news, []byte("\n\r\n")) || bytes.Contains(news, []byte("\n\n")) {
			return nil
		}
		seen = len(text)
	}
}

// Receive returns the next text message, binary message or pong, and answers pings.
// It asks for memory as bytes arrive, whatever length the other side announces.
// The other side's close is a *CloseError. After ErrUnreadable the next call goes
// on with the next message; after any other error, close the socket.
func (s *Socket) Receive(grow Grow) (ws.OpCode, []byte, error) {
	for {
		header, err := s.readHeader()
		if err == nil {
			err = s.pace(header)
		}
		if err != nil {
			return 0, nil, err
		}
		switch {
		case header.OpCode.IsControl():
			payload, err := s.control(header)
			if err != nil || header.OpCode == ws.OpPong {
				return header.OpCode, payload, err
			}
		case s.skipping || header.Length > int64(MaxMessage-len(s.message)):
			if s.discard(header) {
				return 0, nil, fmt.Errorf("%w: %w: over %d bytes", ErrUnreadable, ErrTooLarge, MaxMessage)
			}
		default:
			if err := s.fill(header, grow); err != nil {
				return 0, nil, err
			}
			s.kind = cmp.Or(s.kind, header.OpCode)
			if header.Fin {
				kind, message := s.kind, s.message
				s.kind, s.message = ws.OpContinuation, nil
				return kind, message, nil
			}
		}
	}
}

// pace waits if a frame is one too many of those that add nothing to a message.
func (s *Socket) pace(header ws.Header) error {
	const headerBytes = 2
	switch size := headerBytes + header.Length; {
	case !header.OpCode.IsControl() && !s.skipping && (header.Length > 0 || header.Fin):
		s.earned = min(s.earned+min(header.Length, mostEarned), mostEarned)
	case s.earned >= size && !s.skipping:
		s.earned -= size
	default:
		return s.waste.WaitN(s.open, frameCost)
	}
	return nil
}

// fill adds a frame's payload to the message.
func (s *Socket) fill(header ws.Header, grow Grow) (err error) {
	end, most := len(s.message)+int(header.Length), MaxMessage
	if header.Fin {
		most = end
	}
	for have := len(s.message); have < end; have = len(s.message) {
		if have == cap(s.message) {
			if s.message, err = grow(s.message, min(most, max(FirstPiece, growth*have))); err != nil {
				return err
			}
		}
		s.message = s.message[:min(end, cap(s.message))]
		if _, err := io.ReadFull(s.reader, s.message[have:]); err != nil {
			return lost(err)
		}
	}
	return nil
}

// discard makes the next read pass over a frame, and reports whether that frame
// is the first of its message to be passed over.
func (s *Socket) discard(header ws.Header) bool {
	first := !s.skipping
	s.skipping, s.skip, s.message = !header.Fin, header.Length, nil
	s.kind = cmp.Or(s.kind, header.OpCode)
	if header.Fin {
		s.kind = ws.OpContinuation
	}
	return first
}

func (s *Socket) readHeader() (ws.Header, error) {
	for s.skip > 0 {
		part := min(s.skip, wasteRate)
		if err := s.waste.WaitN(s.open, int(part)); err != nil {
			return ws.Header{}, err
		}
		if _, err := io.CopyN(io.Discard, s.reader, part); err != nil {
			return ws.Header{}, lost(err)
		}
		s.skip -= part
	}
	s.wire.hasty = s.hasty && s.kind == ws.OpContinuation
	header, err := ws.ReadHeaderBuffer(headerReader{s}, s.header[:])
	if err != nil {
		return header, lost(err)
	}
	state := ws.StateClientSide
	if s.kind != ws.OpContinuation {
		state = state.Set(ws.StateFragmented)
	}
	if err := ws.CheckHeader(header, state); err != nil {
		return header, fmt.Errorf("broken WebSocket framing: %w", err)
	}
	return header, nil
}

// headerReader waits for the rest of a frame once any of it has come.
type headerReader struct{ socket *Socket }

func (r headerReader) Read(p []byte) (int, error) {
	n, err := r.socket.reader.Read(p)
	if n == 0 {
		return 0, err
	}
	r.socket.wire.hasty = false
	return n, nil
}

func (s *Socket) control(header ws.Header) ([]byte, error) {
	payload := make([]byte, header.Length)
	if _, err := io.ReadFull(s.reader, payload); err != nil {
		return nil, lost(err)
	}
	switch header.OpCode {
	case ws.OpClose:
		code, reason := ws.ParseCloseFrameData(payload)
		return nil, &CloseError{Code: int(cmp.Or(code, ws.StatusNoStatusRcvd)), Reason: clean(reason)}
	case ws.OpPing:
		// If the connection is broken, the frames that did arrive are still good.
		_ = s.write(ws.NewPongFrame(payload))
	}
	return payload, nil
}

func lost(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the server cut the connection: %w", io.ErrUnexpectedEOF)
	}
	return err
}

// Ping asks for a pong with the same payload, which moves LastHeard once it is read.
func (s *Socket) Ping(payload []byte) error { return s.write(ws.NewPingFrame(payload)) }

func (s *Socket) write(frame ws.Frame) error {
	encoded, err := ws.CompileFrame(ws.MaskFrame(frame))
	if err != nil {
		return err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err = s.conn.Write(encoded)
	return err
}

// LastHeard is when any byte was last read. It stands still while nobody reads.
func (s *Socket) LastHeard() time.Time { return s.wire.born.Add(time.Duration(s.wire.heard.Load())) }

// Close cuts the connection without waiting, and ends a Receive in progress.
func (s *Socket) Close() error {
	s.close()
	return s.wire.Close()
}
