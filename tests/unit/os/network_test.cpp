#include <dlfcn.h>
#include <gmock/gmock.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <openssl/err.h>
#include <poll.h>

#include <latch>

#include "mutation.hpp"
#include "os/caller.hpp"
#include "os/process.hpp"
#include "test_cluster.hpp"

namespace {

/// While it is held, a lookup of a name in `.invalid` gets no answer.
std::mutex name_server;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** found) {
  if (name != nullptr && std::string_view(name).ends_with(".invalid")) {
    const std::lock_guard answered(name_server);
    return EAI_NONAME;
  }
  const auto next = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  return next(name, service, hints, found);
}

namespace adhex::os {
namespace {

using testing::HasSubstr;

class Network : public testing::Test {
 protected:
  ClusterConfig cluster = test_cluster();
  TestNode a{cluster, "a"};
  std::optional<TestNode> b{std::in_place, cluster, "b"};

  void SetUp() override { a.learn("b", *b); }

  Bytes call(Caller& caller, Service service, std::string_view request) {
    return caller.call(a.address(), service, Bytes::copy(request), hang);
  }

  void serve_jobs(const Host::Handler& handler) {
    a.on_host([&](Host& host) { host.serve(Service::jobs, handler); });
  }
};

TEST_F(Network, ANodeAnswersACallerWhoseAddressItDoesNotKnow) {
  EXPECT_FALSE(b->on_host([](Host& host) { return host.last_heard("a"); }));
  a.send("b", "ping");
  EXPECT_EQ(b->inbox().take().from, "a");
  EXPECT_TRUE(b->on_host([](Host& host) { return host.last_heard("a"); }));
  b->send("a", "pong");
  EXPECT_EQ(a.inbox().take().bytes.view(), "pong");
}

/// How many of this process's sockets have both sent and received so many bytes.
int sockets_that_traded(std::uint64_t bytes) {
  int count = 0;
  for (int socket = 0; socket < 1024; ++socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) continue;
    count += std::min(info.tcpi_bytes_received, info.tcpi_bytes_sent) >= bytes ? 1 : 0;
  }
  return count;
}

void expect_one_link_after_both_dial(TestNode& a, TestNode& b) {
  a.learn("b", b);
  b.learn("a", a);
  std::latch both(2);
  const auto dial = [&](TestNode& node, const NodeName& other) {
    node.on_host([&](Host& host) {
      host.send(other, Channel::cluster, Bytes::copy("hello"));
      both.arrive_and_wait();
    });
    node.inbox().take();
  };
  std::thread first([&] { dial(a, "b"); });
  dial(b, "a");
  first.join();
  const std::string text(10'000, 'x');
  for (int i = 0; i < 200; ++i) {
    a.send("b", text);
    b.inbox().take();
    b.send("a", text);
    a.inbox().take();
  }
  EXPECT_EQ(sockets_that_traded(100 * text.size()), 2);
}

TEST_F(Network, NodesThatDialEachOtherAtOnceSendOnOneLink) {
  for (int race = 0; race < 10; ++race) {  // Either dial may win.
    TestNode first(cluster, "a");
    TestNode second(cluster, "b");
    expect_one_link_after_both_dial(first, second);
  }
}

TEST_F(Network, ANodeThatHasEndedIsKnownToBeDeadWithNothingSent) {
  const auto absence = [&] { return a.on_host([](Host& host) { return host.absence("b"); }); };
  EXPECT_EQ(absence(), Absence::cut_off);
  b->learn("a", a);
  b->send("a", "ping");
  a.inbox().take();
  EXPECT_EQ(absence(), Absence::paused);
  b.reset();
  const auto deadline = std::chrono::steady_clock::now() + hang;
  while (absence() != Absence::dead) ASSERT_LT(std::chrono::steady_clock::now(), deadline);
}

TEST_F(Network, NamesThatNobodyAnswersForDelayNoOtherDial) {
  const std::lock_guard silent(name_server);
  for (const std::string name : {"c", "d", "e", "f"}) {
    a.on_host([&](Host& host) { host.learn_address(name, name + ".invalid:7460"); });
    a.send(name, "ping");
  }
  a.send("b", "ping");
  EXPECT_EQ(b->inbox().take().from, "a");
}

TEST_F(Network, ANodeSendsToItself) {
  a.send("a", "note");
  EXPECT_EQ(a.inbox().take().from, "a");
}

TEST_F(Network, NothingIsLostWhenBothDialAtOnce) {
  b->learn("a", a);
  for (int i = 0; i < 200; ++i) {
    a.send("b", "x");
    b->send("a", "y");
  }
  for (int i = 0; i < 200; ++i) {
    EXPECT_EQ(a.inbox().take().bytes.view(), "y");
    EXPECT_EQ(b->inbox().take().bytes.view(), "x");
  }
}

TEST_F(Network, AShortMessageOvertakesALongOneThatArrivesWhole) {
  std::mt19937_64 random(5);
  const Bytes piece = Bytes::adopt(random_text(random, 12'000'001));
  a.on_host([&](Host& host) {
    host.send("b", Channel::records, piece);
    host.send("b", Channel::records, Bytes::copy("short"));
  });
  EXPECT_EQ(b->inbox().take().bytes.size(), 5);
  EXPECT_TRUE(b->inbox().take().bytes == piece);
}

TEST_F(Network, OnlyAnotherChannelOvertakesALongMessageOfTheStore) {
  std::mt19937_64 random(5);
  const Bytes piece = Bytes::adopt(random_text(random, 12'000'001));
  a.on_host([&](Host& host) {
    host.send("b", Channel::store, piece);
    host.send("b", Channel::store, Bytes::copy("poll"));
    host.send("b", Channel::cluster, Bytes::copy("heartbeat"));
  });
  EXPECT_EQ(b->inbox().take().bytes.size(), 9);
  EXPECT_TRUE(b->inbox().take().bytes == piece);
  EXPECT_EQ(b->inbox().take().bytes.size(), 4);
}

TEST_F(Network, ALinkOutlivesItsKeys) {
  const std::string message(5000, 'x');
  for (int i = 0; i < 5000; ++i) a.send("b", message);
  for (int i = 0; i < 5000; ++i) ASSERT_TRUE(b->inbox().take().bytes.view() == message);
}

TEST_F(Network, AnotherCallersErrorInOpenSslBreaksNoCall) {
  serve_jobs([](const User&, const Bytes& request, const Host::Reply& reply) { reply(request); });
  Caller caller(cluster);
  call(caller, Service::jobs, "first");
  ERR_raise(ERR_LIB_PEM, ERR_R_INTERNAL_ERROR);
  EXPECT_EQ(call(caller, Service::jobs, "second").view(), "second");
}

TEST_F(Network, ARestartedNodeIsReachedAgain) {
  a.send("b", "first");
  b->inbox().take();
  const std::uint16_t port = b->port();
  b.emplace(cluster, "b", port);
  const auto arrives = [&] {
    a.send("b", "again");
    return !b->inbox().empty();
  };
  EXPECT_TRUE(wait_until(arrives, hang));
}

TEST_F(Network, AMessageNeverGoesToAnotherNodeAtTheSameAddress) {
  a.learn("c", *b);
  for (int i = 0; i < 300; ++i) {
    a.send("c", "for c");
    a.send("b", "for b");
    EXPECT_EQ(b->inbox().take().bytes.view(), "for b");
    b->send("a", "for a");
    EXPECT_EQ(a.inbox().take().bytes.view(), "for a");
  }
}

TEST_F(Network, AListenersFailureDropsOnlyItsMessage) {
  b->on_host([](Host& host) { host.listen(Channel::work, [](auto&&...) { bad_input("no"); }); });
  a.on_host([](Host& host) { host.send("b", Channel::work, {}); });
  a.send("b", "next");
  EXPECT_EQ(b->inbox().take().bytes.view(), "next");
}

TEST_F(Network, CallsFromManyThreadsGetTheirOwnReplies) {
  Caller caller(cluster);
  std::array<std::jthread, 6> threads;
  for (int seed = 0; seed < 6; ++seed) {
    threads.at(seed) = std::jthread([&, seed] {
      std::mt19937_64 random(seed);
      for (int i = 0; i < 20; ++i) {
        const std::string request = random_text(random, random() % (1 << random() % 22));
        EXPECT_TRUE(call(caller, Service::pieces, request).view() == request);
      }
    });
  }
}

TEST_F(Network, AHandlerSeesWhoCalls) {
  serve_jobs([](const User& user, const Bytes&, const Host::Reply& reply) {
    reply(Bytes::copy(fmt::format("{} {}", user.name, user.is_operator)));
  });
  Caller ada(for_researcher(cluster, "ada"));
  Caller admin(cluster);
  EXPECT_EQ(call(ada, Service::jobs, "").view(), "ada false");
  EXPECT_EQ(call(admin, Service::jobs, "").view(), "operator true");
}

TEST_F(Network, AHandlersFailureReachesTheCallerWithItsKind) {
  serve_jobs([](auto&&...) { refuse("not today"); });
  Caller caller(cluster);
  EXPECT_THAT([&] { call(caller, Service::jobs, ""); },
              testing::Throws<Failure>(testing::Property(&Failure::kind, FailureKind::refused)));
  EXPECT_EQ(failure_of([&] { call(caller, Service::jobs, ""); }), "not today");
  EXPECT_EQ(call(caller, Service::pieces, "still here").view(), "still here");
}

TEST_F(Network, AnUnansweredCallTimesOutOrIsInterrupted) {
  serve_jobs([](auto&&...) {});
  Caller patient(cluster);
  EXPECT_THROW(patient.call(a.address(), Service::jobs, {}, std::chrono::milliseconds(100)),
               Unreachable);
  Caller interrupted(cluster, [] { return true; });
  EXPECT_THROW(call(interrupted, Service::jobs, ""), Interrupted);
}

TEST_F(Network, ANodeThatHasGreetedGetsTheWholeTimeout) {
  Caller caller(cluster);
  const auto echo = [&](Duration greeting) {
    return caller.call(b->address(), Service::pieces, Bytes::copy("x"), hang, greeting);
  };
  EXPECT_THROW(echo(Duration(-1)), Unreachable);
  echo(hang);
  EXPECT_EQ(echo(Duration(-1)).view(), "x");
}

TEST_F(Network, SilentNodesArePassedOverSideBySide) {
  std::vector<Descriptor> silent(20);
  std::vector<std::string> addresses;
  for (Descriptor& listener : silent) {
    listener = listen_on({"127.0.0.1", 0});
    addresses.push_back(Address{"127.0.0.1", port_of(listener)}.text());
  }
  addresses.push_back(b->address());
  const Caller::Reached reached = Caller(cluster).reach(addresses, std::chrono::hours(1), true);
  EXPECT_EQ(reached.address, b->address());
  EXPECT_EQ(reached.missed.size(), silent.size());
}

TEST_F(Network, ALookupThatNeverEndsHoldsNobodyUp) {
  const TlsContext tls(cluster.authority.certificate, *for_researcher(cluster, "ada").user);
  std::promise<std::string> never;
  std::promise<std::string> found;
  found.set_value("127.0.0.1");
  const auto dial = [&](const std::string& address) {
    auto& lookup = address == b->address() ? found : never;
    return std::make_unique<Connection>(tls, address, lookup.get_future());
  };
  std::vector<Miss> missed;
  const std::vector<std::string> addresses{"lost:1", b->address()};
  EXPECT_EQ((Race{{}, std::chrono::hours(1), dial}.run(addresses, missed)->address()),
            b->address());
}

TEST_F(Network, AFullNodeMakesRoomForTheNextTry) {
  const TestNode strict(cluster, "c", 0, {.connections = 1});
  Caller idle(for_researcher(cluster, "ada"));
  idle.call(strict.address(), Service::pieces, {}, hang);
  Caller other(for_researcher(cluster, "ada"));
  const std::vector addresses{strict.address()};
  EXPECT_EQ(other.reach(addresses, hang, false).missed.at(0).kind, Miss::Kind::full);
  EXPECT_TRUE(
      wait_until([&] { return other.reach(addresses, hang, false).address.has_value(); }, hang));
}

TEST_F(Network, APooledConnectionToARestartedNodeIsReplaced) {
  Caller caller(cluster);
  const auto echo = [&] {
    return caller.call(b->address(), Service::pieces, Bytes::copy("x"), hang);
  };
  echo();
  const std::uint16_t port = b->port();
  b.emplace(cluster, "b", port);
  EXPECT_EQ(echo().view(), "x");
}

TEST_F(Network, AnotherClustersCredentialsAreRefused) {
  const ClusterConfig other = test_cluster();
  ClusterConfig trusts_ours = for_researcher(other, "ada");
  trusts_ours.authority.certificate = cluster.authority.certificate;
  for (const ClusterConfig& file : {other, trusts_ours}) {
    Caller caller(file);
    EXPECT_THAT(failure_of([&] { call(caller, Service::pieces, ""); }),
                HasSubstr("not from the same cluster"));
  }
}

TEST_F(Network, ARevokedUserIsTurnedAway) {
  Caller ada(for_researcher(cluster, "ada"));
  const TestNode strict(without_researcher(cluster, "ada"), "c");
  EXPECT_THAT(failure_of([&] { ada.call(strict.address(), Service::pieces, {}, hang); }),
              HasSubstr("revoked"));
}

TEST_F(Network, RequestsPastAUsersRateAreDelayedButAnswered) {
  const TestNode strict(cluster, "c", 0, {.requests_a_second = 20});
  Caller caller(cluster);
  const auto start = std::chrono::steady_clock::now();
  for (int i = 0; i < 30; ++i) caller.call(strict.address(), Service::pieces, {}, hang);
  EXPECT_GE(std::chrono::steady_clock::now() - start, std::chrono::milliseconds(500));
}

TEST_F(Network, OnlyUnansweredBytesCountAgainstAUser) {
  const TestNode strict(cluster, "c", 0, {.unanswered_bytes = 100'000});
  Caller caller(cluster);
  const auto echo = [&](std::size_t size) {
    const Bytes request = Bytes::adopt(std::string(size, 'x'));
    return failure_of([&] { caller.call(strict.address(), Service::pieces, request, hang); });
  };
  EXPECT_THAT(echo(100'001), HasSubstr("the limit"));
  for (int i = 0; i < 5; ++i) EXPECT_EQ(echo(90'000), "");
}

TEST_F(Network, AResearcherCannotIssueCertificates) {
  ClusterConfig forged = for_researcher(cluster, "ada");
  const Credential own = forged.user.value();
  forged.user = issue(own, {Role::cluster_operator, "operator"});
  Caller caller(forged);
  EXPECT_THROW(call(caller, Service::pieces, ""), Failure);
}

TEST_F(Network, ConnectionsWithoutACertificateAreBoundedAndKeepNobodyOut) {
  constexpr int most = 4;
  const TestNode node(cluster, "c", 0, {.handshakes = most});
  std::vector<Descriptor> strangers(3 * most);
  for (Descriptor& socket : strangers) socket = start_connecting({"127.0.0.1", node.port()});
  Caller caller(cluster);
  EXPECT_EQ(caller.call(node.address(), Service::pieces, Bytes::copy("x"), hang).view(), "x");
  const auto is_open = [](const Descriptor& socket) {
    pollfd closed{.fd = socket.get(), .events = POLLRDHUP};
    return ::poll(&closed, 1, 0) == 0;
  };
  EXPECT_LE(std::ranges::count_if(strangers, is_open), most);
}

TEST_F(Network, TheClientsFileCallsAsTheOperatorAndCannotIssueCertificates) {
  const ClusterConfig file = parse_config(format_config(for_operator(cluster)));
  EXPECT_TRUE(file.authority.key.empty() && file.etcd_authority.key.empty());
  Caller caller(file);
  EXPECT_TRUE(caller.user().is_operator);
  EXPECT_EQ(call(caller, Service::pieces, "x").view(), "x");
  EXPECT_NE(failure_of([&] { for_researcher(file, "ada"); }), "");
}

}  // namespace
}  // namespace adhex::os
