"""Gives each source node its own PostgreSQL server behind one url, as on separate machines."""

import os
import socket
import threading

from harness import PORT


class ReplicaDatabases:
    def __init__(self, cluster, server_count):
        self.cluster = cluster
        self.servers = [cluster.start_postgres() for _ in range(server_count)]
        self.url = f"jdbc:postgresql://127.0.0.1:{PORT + 495}/shop"
        self.listener = socket.create_server(("127.0.0.1", PORT + 495))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def list_nodes(self):
        with open(f"{self.cluster.data_directory}/cluster.yaml") as file:
            return sorted(line.split(":")[0].strip() for line in file if 'source: "shop"' in line)

    def find_server(self, client_port):
        links = set()
        for table in ("tcp", "tcp6"):
            with open(f"/proc/net/{table}") as file:
                links |= {
                    f"socket:[{cells[9]}]" for cells in map(str.split, file) if cells[1].endswith(f":{client_port:04X}")
                }
        if os.path.exists(f"{self.cluster.data_directory}/cluster.yaml"):
            for name, server in zip(self.list_nodes(), self.servers, strict=True):
                pid = self.cluster.get_pid(name)
                for descriptor in os.listdir(f"/proc/{pid}/fd") if pid else []:
                    try:
                        if os.readlink(f"/proc/{pid}/fd/{descriptor}") in links:
                            return server
                    except OSError:
                        pass
        raise OSError(f"client_port {client_port} belongs to no node")

    def accept_connections(self):
        while True:
            client, (_, client_port) = self.listener.accept()
            try:
                upstream = socket.create_connection(("127.0.0.1", self.find_server(client_port).port))
            except OSError:
                client.close()
                continue
            for pair in ((client, upstream), (upstream, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def forward_bytes(source, destination):
    try:
        while data := source.recv(65536):
            destination.sendall(data)
    except OSError:
        pass
    try:
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass
