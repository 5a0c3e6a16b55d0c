import signal
import socket
import struct
import threading
import unittest

from furrow._protocol import _Server


def raise_timeout(*_):
    raise TimeoutError


class InterruptedReadTest(unittest.TestCase):
    def interrupt_first_read(self, signal_number, get_receiver=threading.main_thread):
        """Return a server whose node answers two reads, the first of which was interrupted."""
        task_socket, node_socket = socket.socketpair()
        self.addCleanup(task_socket.close)
        self.addCleanup(node_socket.close)
        self.addCleanup(signal.signal, signal_number, signal.signal(signal_number, raise_timeout))

        def answer_requests():
            node_socket.recv(1)
            signal.pthread_kill(get_receiver().ident, signal_number)
            for value in b"1", b"2":
                node_socket.sendall(struct.pack("<cII?I", b"G", 10, 1, True, 1) + value)

        node = threading.Thread(target=answer_requests)
        node.start()
        server = _Server(task_socket)
        self.assertRaises(TimeoutError, server.read_value, "key", "first")
        node.join()
        return server

    def test_alarm_does_not_shift_the_replies(self):
        self.assertEqual(b"2", self.interrupt_first_read(signal.SIGALRM).read_value("key", "second"))

    def test_alarm_of_another_thread_does_not_fail_later_reads(self):
        server = self.interrupt_first_read(signal.SIGALRM, threading.current_thread)
        self.assertEqual(b"2", server.read_value("key", "second"))

    def test_other_interruption_fails_later_reads(self):
        server = self.interrupt_first_read(signal.SIGUSR1)
        self.assertRaisesRegex(RuntimeError, "interrupted", server.read_value, "key", "second")
