// Copies the value of the key "source" to the key "destination". The argument is the address.

#include <stripecache/client.h>

#include <iostream>

namespace {

stripecache::Status CopyValue(const char* address) {
  const auto client = stripecache::Client::Create({.address = address});
  if (!client.IsOk()) return client.GetStatus();
  const auto value = client->Get("source");
  if (!value.IsOk()) return value.GetStatus();
  return client->Set("destination", value->bytes);
}

}  // namespace

int main(int argument_count, char** arguments) {
  const stripecache::Status status = CopyValue(argument_count > 1 ? arguments[1] : "");
  std::cerr << status.GetMessage();
  return status.IsOk() ? 0 : 1;
}
