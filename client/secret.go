package client

import (
	"context"
	"crypto/rand"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// SetSecret creates a secret, or replaces its value and so restarts the tasks that use it. No call returns the value.
func (c *Client) SetSecret(ctx context.Context, name, value string) error {
	if err := spec.CheckSecretValue(value); err != nil {
		return err
	}
	if err := c.requireProtocol4(ctx, "a secret"); err != nil {
		return err
	}
	request := &furrowv1.SetSecretRequest{Name: name, Value: value, RequestId: rand.Text()}
	_, err := callMutationAtEpoch(ctx, c, c.secretRPC.SetSecret, request, func(epoch uint64) { request.RequestEpoch = epoch })
	return err
}

// ListSecrets describes all secrets, ordered by name.
func (c *Client) ListSecrets(ctx context.Context) ([]*furrowv1.Secret, error) {
	response, err := callIdempotent(ctx, c, c.secretRPC.ListSecrets, &furrowv1.ListSecretsRequest{})
	return response.GetSecrets(), err
}

// DeleteSecret deletes a secret. It fails with CONFLICT while a stage uses it.
func (c *Client) DeleteSecret(ctx context.Context, name string) error {
	request := &furrowv1.DeleteSecretRequest{Name: name, RequestId: rand.Text()}
	_, err := callMutationAtEpoch(ctx, c, c.secretRPC.DeleteSecret, request, func(epoch uint64) { request.RequestEpoch = epoch })
	return err
}
