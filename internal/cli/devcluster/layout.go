package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/server/dashboard"
)

// The files of a cluster's directory. `furrow init` writes the first three too.
const (
	AuthorityFile    = "authority.pem"
	TrustFile        = "ca.pem"
	ClientConfigFile = "client.yaml"
	// ClusterFile exists only while the cluster runs, and appears when it is ready.
	ClusterFile = "cluster.json"
	// DashboardFile opens the dashboard in a browser, with a token of the monitor role.
	DashboardFile = "dashboard.html"

	layoutFile = "layout.json"
)

const maxJoinCount = 16

// layout is what must stay the same when a cluster resumes.
type layout struct {
	Nodes []nodeLayout `json:"nodes"`
}

type nodeLayout struct {
	Name       string `json:"name"`
	Zone       string `json:"zone"`
	Address    string `json:"address"`
	APIAddress string `json:"api_address"`
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.config.Directory, filepath.Join(elements...))
}

// loadDirectory reads the layout and the authority, or creates them in a new directory.
func (c *Cluster) loadDirectory() error {
	content, err := os.ReadFile(c.getPath(layoutFile))
	if err == nil {
		err = json.Unmarshal(content, &c.layout)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err := c.claimDirectory(); err != nil {
			return err
		}
	} else if err != nil {
		return fmt.Errorf("read %s: %w", c.getPath(layoutFile), err)
	}
	if _, err := os.Stat(c.getPath(AuthorityFile)); err == nil || len(c.layout.Nodes) > 0 {
		c.authority, err = pki.LoadAuthority(c.getPath(AuthorityFile))
		return err
	}
	if c.authority, err = pki.GenerateAuthority(); err != nil {
		return err
	}
	if err := c.authority.Save(c.getPath(AuthorityFile)); err != nil {
		return err
	}
	return os.WriteFile(c.getPath(TrustFile), c.authority.Trust().Encode(), 0o644)
}

// claimDirectory writes the empty layout. It refuses the directory of a fleet, whose files a local cluster would replace.
func (c *Cluster) claimDirectory() error {
	for _, name := range []string{AuthorityFile, TrustFile, ClientConfigFile} {
		if _, err := os.Lstat(c.getPath(name)); err == nil {
			return errcode.New(errcode.AlreadyExists, "%s exists and belongs to no local cluster; choose another directory", c.getPath(name))
		}
	}
	return c.writeJSON(layoutFile, c.layout)
}

// enrollNode adds a node to the layout, and writes its credentials.
func (c *Cluster) enrollNode() error {
	index := len(c.layout.Nodes)
	addresses, err := c.ports.ReserveAddresses()
	if err != nil {
		return err
	}
	node := nodeLayout{
		Name: fmt.Sprintf("node%d", index+1), Zone: fmt.Sprintf("zone%d", index%c.config.ZoneCount+1),
		Address: addresses.Peer.String(), APIAddress: addresses.API.String(),
	}
	credentials, err := c.authority.IssueCredentials(node.Name)
	if err != nil {
		return err
	}
	// They are outside the data directory, so that deleting that directory simulates an empty disk.
	if err := renameio.WriteFile(c.getPath(node.Name+".pem"), credentials.Encode(), 0o600); err != nil {
		return err
	}
	c.layout.Nodes = append(c.layout.Nodes, node)
	return c.writeJSON(layoutFile, c.layout)
}

// describeNode returns the node at index in the layout. It joins through the nodes before it, cyclically, so that
// every node has a path to the first one and no single node is needed for a restart.
func (c *Cluster) describeNode(index int) Node {
	nodes := c.layout.Nodes
	entry := nodes[index]
	node := Node{
		Name: entry.Name, Zone: entry.Zone, Address: entry.Address, APIAddress: entry.APIAddress,
		DataDirectory: c.getPath(entry.Name), LogPath: c.getPath(entry.Name + ".log"),
	}
	node.Argv = []string{
		c.config.Executable, "agent", "--data-dir", node.DataDirectory, "--credentials", c.getPath(node.Name + ".pem"),
		"--listen", node.Address, "--api", node.APIAddress, "--zone", node.Zone,
	}
	for distance := 1; distance < len(nodes) && distance <= maxJoinCount; distance++ {
		node.Argv = append(node.Argv, "--join", nodes[(index+len(nodes)-distance)%len(nodes)].Address)
	}
	node.Argv = append(node.Argv, c.config.AgentArguments...)
	return node
}

func (c *Cluster) writeDashboardFile() error {
	token, err := c.authority.IssueToken(pki.RoleMonitor)
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.DashboardPath(), dashboard.EncodeLinkFile(c.layout.Nodes[0].APIAddress, token), 0o600)
}

// writeJSON replaces a file atomically, because other programs poll for it.
func (c *Cluster) writeJSON(name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.getPath(name), append(content, '\n'), 0o644)
}
