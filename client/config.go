package client

import (
	"fmt"
	"net"
	"os"
	"strings"

	"go.yaml.in/yaml/v3"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/yamlfile"
)

// Config says how to reach a cluster. Its YAML form is the file that `furrow init` and `furrow dev` write.
type Config struct {
	// Addresses are the API addresses (HOST:PORT) of any nodes, in order of preference. One live node suffices.
	Addresses []string `yaml:"addresses"`
	// Token is a bearer token of the cluster.
	Token string `yaml:"token"`
	// Authority is the certificate of the cluster's authority, as PEM.
	Authority string `yaml:"authority"`
	// DisableDiscovery restricts the client to Addresses, for example behind a port forward.
	DisableDiscovery bool `yaml:"disable_discovery,omitempty"`

	// RevokedNodesPath, if set, is the file in which the client keeps the node revocations that it learns. LoadConfig sets it.
	RevokedNodesPath string `yaml:"-"`
	// PacketConn, if not nil, carries all traffic instead of a new UDP socket. The caller closes it.
	PacketConn net.PacketConn `yaml:"-"`
	// OnRetry, if not nil, receives each error after which the client retries. It may be called concurrently.
	OnRetry func(err error) `yaml:"-"`
}

// LoadConfig reads a configuration file. Unknown keys are errors.
func LoadConfig(path string) (Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read client configuration: %w", err)
	}
	var config Config
	if err := yamlfile.Decode(content, &config); err != nil {
		return Config{}, errcode.New(errcode.InvalidArgument, "client configuration %s: %v", path, err)
	}
	config.Token = strings.Join(strings.Fields(config.Token), "") // A pasted token may be padded or wrapped.
	config.RevokedNodesPath = path + revokedNodesSuffix
	return config, nil
}

// Encode returns the content of a configuration file. It includes the token, so keep it private.
func (c Config) Encode() ([]byte, error) { return yaml.Marshal(c) }
