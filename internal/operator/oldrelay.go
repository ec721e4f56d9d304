package operator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/outside/outbound"
)

// maxImported bounds each of another relay's lists.
const maxImported = 1_000_000

// oldRelay reads what an indigo or driftwood relay knows.
type oldRelay struct {
	http          *http.Client
	url, password string
	meter         *meter
}

// listedHost is an entry of listHosts or of the reference relay's /admin/pds/list.
type listedHost struct {
	Hostname, Host, Status               string
	Blocked, TakenDown, BlockedForDomain bool
	Seq, Cursor, RepoLimit, RepoCount    int64
	PerSecondEventRate                   struct{ Max float64 }
	EventsSeenSinceStartup               *uint64 // only indigo has it
}

// accountLimit reads a 0 as the relay means it: indigo admits nobody, and driftwood everybody.
func (h listedHost) accountLimit() int64 {
	if h.RepoLimit == 0 && h.EventsSeenSinceStartup != nil {
		return wire.Nobody
	}
	return h.RepoLimit
}

var errPrivate = errors.New("it lists its hosts to no stranger: give its admin password in " + oldPasswordVariable)

// read leaves the names as the relay spells them, so that one bad name does not stop the rest.
func (r oldRelay) read(ctx context.Context) (found wire.Import, err error) {
	listed, err := readPages[listedHost](ctx, r.get, r.meter, "/xrpc/com.atproto.sync.listHosts", url.Values{}, maxImported)
	if (err == nil || errors.Is(err, errPrivate)) && r.password != "" {
		listed, err = r.readSettings(ctx, listed, &found)
	}
	list := hostList{index: map[string]int{}}
	for _, h := range listed {
		host := list.entry(cmp.Or(h.Hostname, h.Host))
		host.Banned = host.Banned || h.Blocked || isBanned(h.Status)
		if r.password != "" {
			host.TakenDown = host.TakenDown || h.TakenDown
			host.Cursor = max(host.Cursor, h.Seq, h.Cursor)
			host.AccountLimit, host.RateLimit = cmp.Or(host.AccountLimit, h.accountLimit()), max(host.RateLimit, h.PerSecondEventRate.Max)
		}
	}
	for _, h := range listed {
		if h.BlockedForDomain { // so that it ends with the domain's ban
			list.entry(h.Host).Banned = false
		}
	}
	if err == nil && slices.ContainsFunc(listed, listedHost.isOverDriftwoodsLimit) {
		err = r.makeRoom(ctx, &list)
	}
	found.Hosts = list.hosts
	return found, err
}

func (h listedHost) isOverDriftwoodsLimit() bool {
	return h.EventsSeenSinceStartup == nil && h.RepoLimit != 0 && h.RepoCount > max(h.RepoLimit, 0)
}

// makeRoom raises each limit to the accounts that the old relay has let in, since here all of them are new.
func (r oldRelay) makeRoom(ctx context.Context, list *hostList) error {
	hosts, err := readPages[wire.Host](ctx, r.get, r.meter, "/admin/hosts", url.Values{}, maxImported)
	for _, h := range hosts {
		if in := h.Accounts - h.Held; h.AccountLimit != 0 && in > max(h.AccountLimit, 0) {
			list.entry(h.Hostname).AccountLimit = in
		}
	}
	return err
}

// readSettings adds to the public list, since each leaves hosts out: indigo's public
// one those that never sent an event, and its admin one all after the first 10,000.
func (r oldRelay) readSettings(ctx context.Context, public []listedHost, found *wire.Import) (hosts []listedHost, err error) {
	var bans wire.DomainBans
	if err := r.get(ctx, "/admin/subs/listDomainBans", nil, &bans); err != nil {
		return nil, err
	}
	found.BannedDomains = bans.Domains
	getWithHosts := func(ctx context.Context, path string, query url.Values, answer any) error {
		var page json.RawMessage
		if err := r.get(ctx, path, query, &page); err != nil {
			return err
		}
		return cmp.Or(decodeAnswer(path, bytes.NewReader(page), answer), decodeAnswer(path, bytes.NewReader(page), &struct{ DownWith *map[string][]string }{&found.DownWith}))
	}
	if found.Takedowns, err = readPages[string](ctx, getWithHosts, r.meter, "/admin/repo/takedowns", url.Values{}, maxImported); err != nil {
		return nil, err
	}
	err = r.get(ctx, "/admin/pds/list", nil, &hosts)
	return append(hosts, public...), err
}

func (r oldRelay) get(ctx context.Context, path string, query url.Values, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.url+path+"?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	isAdmin := strings.HasPrefix(path, "/admin/")
	if isAdmin {
		request.SetBasicAuth("admin", r.password)
	}
	response, err := r.http.Do(request)
	if err != nil {
		return errors.New(outbound.Printable(err.Error()))
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case isAdmin && (status == http.StatusUnauthorized || status == http.StatusForbidden):
		return fmt.Errorf("it refused the password in %s, or a proxy hides /admin", oldPasswordVariable)
	case status == http.StatusUnauthorized:
		return errPrivate
	case status != http.StatusOK:
		return fmt.Errorf("%s answered with status %d: is this a relay's URL?", request.URL.Path, status)
	}
	return decodeAnswer(request.URL.Path, io.LimitReader(response.Body, maxAnswer), answer)
}

func decodeAnswer(path string, text io.Reader, answer any) error {
	body := json.NewDecoder(text)
	body.UseNumber()
	if err := body.Decode(answer); err != nil {
		return fmt.Errorf("%s did not answer as a relay does: %s", path, outbound.Printable(err.Error()))
	}
	return nil
}
