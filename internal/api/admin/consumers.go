package admin

import (
	"math"
	"net/netip"
	"strings"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
)

func (a *api) consumers(c *web.Call) any {
	return a.survey.Consumers(c.Context(), c.Query("search"), pageSize(c))
}

func (a *api) everyConsumer(c *web.Call) any {
	return a.survey.Consumers(c.Context(), "", math.MaxInt32).Items
}

// addressRange takes a range, or an address. An IPv6 address stands for its subscriber's /64.
func addressRange(c *web.Call, text string) netip.Prefix {
	text = strings.TrimSpace(text)
	if address, err := netip.ParseAddr(strings.Trim(text, "[]")); err == nil {
		return access.AddressGroup(address.Unmap().WithZone("")).Masked()
	}
	addresses, err := netip.ParsePrefix(text)
	c.Require(err == nil, "%.80q is not an IP address, or a range such as 192.0.2.0/24", text)
	if mapped := addresses.Addr(); mapped.Is4In6() && addresses.Bits() >= 96 { // consumers' addresses are never written so
		addresses = netip.PrefixFrom(mapped.Unmap(), addresses.Bits()-96)
	}
	return addresses.Masked()
}

func readConsumerBan(c *web.Call) control.Moderation {
	return control.Moderation{Action: control.BanConsumer, Subject: addressRange(c, web.Body[wire.ConsumerChange](c).Address).String()}
}

func (a *api) disconnect(c *web.Call) any {
	body := web.Body[wire.ConsumerChange](c)
	addresses := addressRange(c, body.Address)
	c.Require((body.ID == 0) == (body.Node == ""), "give both node and id, or neither")
	if !c.OK() {
		return nil
	}
	var one []any
	if body.ID != 0 {
		one = []any{"node", body.Node, "id", body.ID}
	}
	a.record(c, addresses.String(), one...)
	return a.survey.Disconnect(c.Context(), addresses, body.Node, body.ID)
}

func consumerBans(c *web.Call) any {
	return wire.ConsumerBans{Addresses: append([]netip.Prefix{}, policy(c).BannedConsumers...)}
}
