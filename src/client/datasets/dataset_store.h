// The blocking calls through which the rules for lost files access the cluster.
#pragma once

#include <string_view>

#include "client/listing/listing.h"
#include "common/time.h"
#include "stripecache/client.h"

namespace stripecache {

// The methods without a comment are those of Client.
class DatasetStore {
 public:
  virtual ~DatasetStore() = default;

  virtual Result<Listing> ListEntries(const ListOptions& options) = 0;
  virtual Result<Value> Get(std::string_view key) = 0;
  virtual Status Delete(std::string_view key) = 0;
  virtual Status DeletePrefix(std::string_view prefix) = 0;
  // Makes `key` a lost file, unless it has a value.
  virtual Status CreateLostFile(std::string_view key) = 0;
  // Returns the time since the Unix epoch, comparable with the nodes' times of losses.
  virtual Duration GetWallTime() = 0;
  // Returns that of a recent write, or zero.
  virtual MapStamp GetWriteStamp() = 0;
};

// Those of a value that has expired before any read can reach it, and so is a lost file.
SetOptions MakeLostFileOptions();

class ClientStore : public DatasetStore {
 public:
  explicit ClientStore(Client client) : client_(std::move(client)) {}

  Result<Listing> ListEntries(const ListOptions& options) override;
  Result<Value> Get(std::string_view key) override { return client_.Get(key); }
  Status Delete(std::string_view key) override { return client_.Delete(key); }
  Status DeletePrefix(std::string_view prefix) override {
    return client_.DeletePrefix(prefix).GetStatus();
  }
  Status CreateLostFile(std::string_view key) override;
  Duration GetWallTime() override;
  MapStamp GetWriteStamp() override;

 private:
  const Client client_;
};

}  // namespace stripecache
