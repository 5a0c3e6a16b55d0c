package secret

import (
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/secret/secretpb"
	"furrow.example/furrow/internal/platform"
)

// keyStream has one record for each key, at its id.
var keyStream = platform.Stream{Space: platform.SpaceSecret}

// localKey is a key that this node has.
type localKey struct {
	*secretpb.Key
	id uint64
	// value caches the plaintext, once a task has needed it.
	value string
	// isStored is false for a key that Set has only in memory.
	isStored bool
	// confirmed holds the holders that are known to have fsynced the key.
	confirmed []ident.Member
	offers    retrySchedule
	// onReplicated is not nil while Set waits for the holders.
	onReplicated func(error)
	// unusedCount counts the consecutive collections at which nothing has needed the key.
	unusedCount int
}

// keyring stores keys, sealed with a key that only this node's credentials yield.
type keyring struct {
	env    platform.Env
	config Config
	keys   map[uint64]*localKey
	// latest holds the key whose value tasks get, by the name of its secret. It has been current in this node's view.
	latest map[string]*localKey
}

func loadKeyring(env platform.Env, config Config) *keyring {
	k := &keyring{env: env, config: config, keys: map[uint64]*localKey{}, latest: map[string]*localKey{}}
	for _, id := range env.Store.ListIndexes(keyStream) {
		sealed, _ := env.Store.Get(keyStream, id)
		var stored secretpb.StoredKey
		// The record stays, because the node may have been started with the wrong credentials once.
		if plaintext, err := decrypt(config.SealingKey[:], sealed, nil); err != nil || stored.UnmarshalVT(plaintext) != nil {
			env.Logger.Warn("the key of a secret is damaged, or sealed with other credentials", "key_id", id)
			continue
		}
		k.keys[id] = &localKey{Key: stored.GetKey(), id: id, isStored: true}
		if stored.GetIsLatest() {
			k.latest[stored.GetKey().GetName()] = k.keys[id]
		}
	}
	env.Store.WatchDamage(platform.SpaceSecret, func(_ platform.Stream, id uint64) {
		if key := k.keys[id]; key != nil {
			k.writeKey(key)
		} else {
			env.Store.Delete(keyStream, id, id+1)
		}
	})
	return k
}

func (k *keyring) listKeys() []*localKey { return platform.ListSortedValues(k.keys) }

func (k *keyring) isLatest(key *localKey) bool { return k.latest[key.GetName()] == key }

// addKey stores a key, unless it is stored.
func (k *keyring) addKey(id uint64, received *secretpb.Key) *localKey {
	if k.keys[id] == nil {
		k.keys[id] = &localKey{Key: received, id: id}
	}
	key := k.keys[id]
	if key.unusedCount = 0; !key.isStored {
		k.writeKey(key)
	}
	return key
}

func (k *keyring) writeKey(key *localKey) {
	key.isStored = true
	plaintext := platform.Encode(&secretpb.StoredKey{Key: key.Key, IsLatest: k.isLatest(key)})
	k.env.Store.Put(keyStream, key.id, encrypt(k.config.Entropy, &k.config.SealingKey, plaintext, nil))
}

// setLatest replaces the latest key of the named secret with key, which may be nil. A crash leaves one of both, or none if key is nil.
func (k *keyring) setLatest(name string, key *localKey) {
	previous := k.latest[name]
	if previous == key {
		return
	}
	if delete(k.latest, name); key != nil {
		k.latest[name] = key
		k.writeKey(key)
	}
	if previous != nil {
		k.writeKey(previous)
	}
	k.env.Store.Sync(func() {}) // The next start may have no peer.
}

func (k *keyring) listLatestNames() []string { return slices.Sorted(maps.Keys(k.latest)) }

func (k *keyring) deleteKey(key *localKey) {
	if k.isLatest(key) {
		delete(k.latest, key.GetName())
	}
	if delete(k.keys, key.id); key.isStored {
		k.env.Store.Delete(keyStream, key.id, key.id+1)
		k.env.Store.Sync(func() {})
	}
}
