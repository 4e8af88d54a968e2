discovery.type: single-node
network.host: 127.0.0.1
# The data directory shares its disk with other files, whose size must not block writes.
cluster.routing.allocation.disk.threshold_enabled: false
# Concurrent searches already use every core, so slicing one search only adds hand-offs.
search.concurrent_segment_search.mode: none
# Per-task CPU accounting and the cancellation that depends on it cost CPU in every search.
task_resource_tracking.enabled: false
search_backpressure.mode: disabled
indices.memory.index_buffer_size: 40%
