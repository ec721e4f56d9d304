package admin

import (
	"net/http"
	"net/netip"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/role/edge/admit"
)

func (a *API) consumers(r *http.Request) (any, error) {
	limit, err := pageSize(r)
	if err != nil {
		return nil, err
	}
	return a.Survey.Consumers(r.Context(), r.URL.Query().Get("search"), limit), nil
}

// readConsumers takes a range, or an address. An IPv6 address stands for its subscriber's /64.
func (a *API) readConsumers(r *http.Request) (body wire.ConsumerChange, addresses netip.Prefix, err error) {
	if body, err = web.Body[wire.ConsumerChange](r); err != nil {
		return body, addresses, err
	}
	text := strings.TrimSpace(body.Address)
	if address, err := netip.ParseAddr(strings.Trim(text, "[]")); err == nil {
		addresses = admit.AddressGroup(address.Unmap().WithZone(""))
	} else if addresses, err = netip.ParsePrefix(text); err != nil {
		return body, addresses, web.Invalid("%.80q is not an IP address, or a range such as 192.0.2.0/24", text)
	}
	return body, addresses.Masked(), nil
}

func (a *API) readConsumerBan(r *http.Request) (control.Moderation, error) {
	_, addresses, err := a.readConsumers(r)
	return control.Moderation{Action: control.BanConsumer, Subject: addresses.String()}, err
}

func (a *API) disconnect(r *http.Request) (any, error) {
	body, addresses, err := a.readConsumers(r)
	if err == nil && (body.ID == 0) != (body.Node == "") {
		err = web.Invalid("give both node and id, or neither")
	}
	if err != nil {
		return nil, err
	}
	a.record(r, addresses.String(), nil)
	return a.Survey.Disconnect(r.Context(), addresses, body.Node, body.ID), nil
}

func consumerBans(p *control.Policy) any {
	return wire.ConsumerBans{Addresses: append([]netip.Prefix{}, p.BannedConsumers...)}
}
