package controlstate

// HasLabels reports whether the node has each of labels.
func (n *Node) HasLabels(labels map[string]string) bool {
	for key, expected := range labels {
		if value, found := n.Labels[key]; !found || value != expected {
			return false
		}
	}
	return true
}
