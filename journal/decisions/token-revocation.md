# Revoking API tokens

## Problem

Tokens are signed offline and verified with the authority's certificate. A lost tablet or camera kept its access for
the life of the cluster.

## Options

- Expiry needs calendar time, and a board without a clock battery boots in 1970. It would accept an expired token, and
  one whose clock is ahead would lock out the whole team. Rejected.
- A list of valid tokens in the control state would make issuing need a quorum, although `bootstrap` and `recover` need
  a token exactly when there is none. Rejected.
- A list of revoked ids in the control state keeps issuing offline, and costs 14 bytes per revocation. Chosen.

## Details

- The list holds the signed id, not a hash of the token. An ECDSA signature has a second valid form, which would have
  another hash.
- Checking only at the start of a request would leave `consume --follow` and publish streams open for days. Each
  verified token has a context, which a revocation cancels, and each request's context follows it.
- Only the first use of a token on a node visits the event loop.
- A token cannot revoke itself: that would cancel the request, and the caller could not learn its outcome.

## Remaining exposure

A node that has not received the revocation still accepts the token: one in a minority partition, or one with an empty
disk before it joins. Refusing all tokens there would also refuse `recover` and `cluster status`. A forced
recovery can lose a revocation, like any other recent change. [No token](access-defaults.md#revocations) allows `bootstrap`.
