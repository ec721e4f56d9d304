package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func grantPlan(name string, quotas model.Quotas) Command {
	return Command{Grant: &model.Grant{GrantName: model.GrantName{Kind: model.PlanGrant, Name: name}, Quotas: quotas}}
}

func grantKey(name, plan string) (secret string, _ Command) {
	secret, hash := model.NewSecret("")
	return secret, Command{Grant: &model.Grant{GrantName: model.GrantName{Kind: model.KeyGrant, Name: name}, Hash: hash, Plan: plan}}
}

func revoke(kind model.GrantKind, name string) Command {
	return Command{Grant: &model.Grant{GrantName: model.GrantName{Kind: kind, Name: name}, Revoked: true}}
}

func (r *rig) grants() *model.Grants {
	list := r.Grants.List()
	return model.NewGrants(list.Version, list.Grants)
}

func TestGrantsComeBackTheSameInAnyOrder(t *testing.T) {
	lost := newRig(t)
	leaked, first := grantKey("acme", "paid")
	renewed, second := grantKey("acme", "paid")
	revoked, other := grantKey("gone", "")
	for _, c := range []Command{
		grantPlan("paid", model.Quotas{Rate: new(int64(5)), History: new(int64(6))}), grantPlan("paid", model.Quotas{Rate: new(int64(7))}),
		first, revoke(model.KeyGrant, "acme"), second, other, revoke(model.KeyGrant, "gone"),
	} {
		lost.must(c)
	}
	for seed := range uint64(10) {
		restored, rulings := newRig(t), lost.rulings(t)
		restored.must(Command{FirstSeq: 1000})
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(rulings)) {
			restored.must(Command{Rulings: rulings[i : i+1], RepeatLate: true})
		}
		grants := restored.grants()
		require.Equal(t, model.Quotas{Rate: new(int64(7)), History: new(int64(6))}, grants.Quotas("paid"))
		require.Nil(t, grants.BySecret(model.KeyGrant, leaked))
		require.False(t, grants.BySecret(model.KeyGrant, renewed).Revoked)
		require.Nil(t, grants.BySecret(model.TokenGrant, renewed))
		require.True(t, grants.BySecret(model.KeyGrant, revoked).Revoked)
		require.Equal(t, lost.Summary().View.Grants, restored.Summary().View.Grants)
	}
}

func TestAChangeOfAGrantThatWouldMisleadIsRefused(t *testing.T) {
	r := newRig(t)
	_, key := grantKey("acme", "paid")
	require.ErrorIs(t, r.do(key).Err, control.ErrNotFound)
	r.must(grantPlan("paid", model.Quotas{}))
	r.must(key)
	r.must(key) // a call may take effect twice
	before := r.Summary().Rulings
	_, again := grantKey("acme", "paid")
	require.ErrorIs(t, r.do(again).Err, control.ErrUnsafe)
	require.ErrorIs(t, r.do(revoke(model.PlanGrant, "paid")).Err, control.ErrUnsafe)
	require.ErrorIs(t, r.do(revoke(model.KeyGrant, "acne")).Err, control.ErrNotFound)
	require.Equal(t, before, r.Summary().Rulings)
	r.must(revoke(model.KeyGrant, "acme"))
	r.must(revoke(model.PlanGrant, "paid"))
	require.False(t, r.grants().HasAny(model.KeyGrant))
}
