package simulator

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/secret"
)

// newSecretConfig draws nothing from the world, so that a run without secrets does not depend on it.
func (c *Cluster) newSecretConfig(self ident.Member) secret.Config {
	return secret.Config{
		SealingKey: sha256.Sum256(fmt.Append(nil, self.Name, "/", c.enrollmentCounts[self.Name])),
		Entropy:    rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, self.Name, "/", self.Incarnation))),
	}
}

// ReplaceCredentials gives the named node another private key at its next start.
func (c *Cluster) ReplaceCredentials(name string) { c.enrollmentCounts[name]++ }

// SetSecret does what the API does, through the given node.
func (c *Cluster) SetSecret(through *node.Node, name, value string) error {
	return c.Await(func(done func(error)) { setSecret(through, name, value, func(uint64) {}, done) })
}

func setSecret(through *node.Node, name, value string, onKey func(keyID uint64), done func(error)) {
	through.Secrets.Encrypt(name, value, func(record *controlstate.Secret, err error) {
		if err != nil {
			done(err)
		} else {
			onKey(record.GetKeyId())
			submitOperation(through, controlstate.SetSecret{Secret: record}, done)
		}
	})
}
