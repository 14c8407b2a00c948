"""What the labs share: a network of namespaces, and the processes in it. Each lab has a link to this folder."""
