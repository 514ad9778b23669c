// The traffic of link_bench, through asio::ssl::stream instead of os::TlsStream.
//
//   asio_stream_bench BYTES
#include <sys/wait.h>
#include <unistd.h>
#include <asio.hpp>
#include <asio/ssl.hpp>

#include <deque>

#include "os/config.hpp"
#include "os/tls.hpp"
#include "os/tuning.hpp"

namespace {

using namespace adhex;
using asio::ip::tcp;

struct Trader {
  asio::ssl::stream<tcp::socket>& stream;
  std::size_t size;
  std::deque<Bytes> queue;
  double received = 0;

  void send(Bytes message) {
    queue.push_back(std::move(message));
    if (queue.size() == 1) write();
  }
  void write() {
    asio::async_write(stream, asio::buffer(queue.front().view()), [this](auto error, auto) {
      queue.pop_front();
      if (!error && !queue.empty()) write();
    });
  }
  void read() {
    const std::shared_ptr<char[]> buffer(new char[size]);
    asio::async_read(stream, asio::buffer(buffer.get(), size), [this, buffer](auto error, auto) {
      if (error) return;
      received += static_cast<double>(size);
      send(Bytes::copy({buffer.get(), size}));
      read();
    });
  }
};

}  // namespace

int main(int /*argc*/, char** argv) {
  os::tune_process_for_node();
  const os::Credential authority = os::make_authority("bench");
  const os::TlsContext ours(authority.certificate, os::issue(authority, {os::Role::node, "a"}));
  SSL_CTX_up_ref(ours.get());
  asio::ssl::context context(ours.get());
  asio::io_context io(1);
  tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  const bool leads = ::fork() != 0;
  io.notify_fork(leads ? asio::io_context::fork_parent : asio::io_context::fork_child);
  asio::ssl::stream<tcp::socket> stream(io, context);
  leads ? stream.next_layer().connect(acceptor.local_endpoint())
        : acceptor.accept(stream.next_layer());
  stream.next_layer().set_option(tcp::no_delay(true));
  stream.handshake(leads ? stream.client : stream.server);
  Trader trader{stream, std::stoul(argv[1])};
  for (int i = 0; leads && i < 12; ++i) trader.send(Bytes::adopt(std::vector<char>(trader.size)));
  trader.read();
  io.run_for(std::chrono::seconds(3));
  const double nanoseconds = 1e9 * std::clock() / CLOCKS_PER_SEC;
  if (leads)
    fmt::print("{:.0f} MB/s each way, {:.2f} ns of CPU a byte traded\n", trader.received / 3e6,
               nanoseconds / trader.received);
  ::wait(nullptr);
}
