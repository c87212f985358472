// The blocking calls through which the rules for lost files access the cluster.
#pragma once

#include <memory>
#include <string_view>

#include "client/listing/listing.h"
#include "common/time.h"
#include "stripecache/client.h"
#include "stripecache/lease.h"

namespace stripecache {

class ManifestCache;

// The methods without a comment are those of Client.
class DatasetStore {
 public:
  // Several stores can share `manifests`, even for different clusters. Null creates a cache.
  explicit DatasetStore(std::shared_ptr<ManifestCache> manifests = nullptr);
  virtual ~DatasetStore() = default;

  ManifestCache& GetManifestCache() { return *manifests_; }

  virtual Result<Listing> ListEntries(const ListOptions& options) = 0;
  virtual Result<Value> Get(std::string_view key) = 0;
  virtual Status Set(std::string_view key, std::string_view value, const SetOptions& options) = 0;
  virtual Status Delete(std::string_view key) = 0;
  virtual Status DeletePrefix(std::string_view prefix) = 0;
  // Makes `key` a lost file, unless it has a value.
  virtual Status CreateLostFile(std::string_view key) = 0;
  // Fails with kUnavailable at once if another client holds the lease.
  virtual LeaseOutcome AcquireLease(std::string_view key) = 0;
  virtual void ReleaseLease(Lease& lease) { lease.Release(); }
  // Returns the time that dates losses. See ClusterClock.
  virtual Duration GetClusterTime() = 0;
  // Returns that of a recent write, or zero.
  virtual MapStamp GetWriteStamp() = 0;

 private:
  const std::shared_ptr<ManifestCache> manifests_;
};

// Those of a value that has expired before any read can reach it, and so is a lost file.
SetOptions MakeLostFileOptions();

class ClientStore : public DatasetStore {
 public:
  explicit ClientStore(Client client, std::shared_ptr<ManifestCache> manifests = nullptr)
      : DatasetStore(std::move(manifests)), client_(std::move(client)) {}

  Result<Listing> ListEntries(const ListOptions& options) override;
  Result<Value> Get(std::string_view key) override { return client_.Get(key); }
  Status Set(std::string_view key, std::string_view value, const SetOptions& options) override {
    return client_.Set(key, std::as_bytes(std::span(value)), options);
  }
  Status Delete(std::string_view key) override { return client_.Delete(key); }
  Status DeletePrefix(std::string_view prefix) override {
    return client_.DeletePrefix(prefix).GetStatus();
  }
  Status CreateLostFile(std::string_view key) override;
  LeaseOutcome AcquireLease(std::string_view key) override;
  Duration GetClusterTime() override;
  MapStamp GetWriteStamp() override;

 private:
  const Client client_;
};

}  // namespace stripecache
